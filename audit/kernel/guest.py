"""The emulated machine, seen from outside."""

import json
import os
import shlex
import socket
import sys
import threading
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from . import image
from .plan import GUEST_NAME, HOST_ADDRESS
from .processes import CHECKOUT, PATIENCE_S, start

# On a busy machine, a kernel that booted on several emulated processors has locked up. So the others
# are started afterwards.
KERNEL_OPTIONS = "console=ttyS0 quiet panic=-1 no_timer_check mitigations=off maxcpus=1"
# The guest's own waits end first, since it can say what it waited for.
ANSWER_S = 30
LAST_LINES = 40


class Guest:
    """It boots in the background. Each call is a method of `inside.machine.Machine`."""

    def __init__(self, folder: Path, cleanup: ExitStack) -> None:
        kernel, initrd = image.prepare(CHECKOUT / "target/guest")
        self._listener = cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
        self._lock = threading.Lock()
        script = folder / "start"
        script.write_text(_start_script(self._listener.getsockname()[1]))
        options = {
            "accel": "tcg,thread=multi",
            "cpu": "Westmere",
            "smp": "3",
            "m": "2G",
            "display": "none",
            "serial": "stdio",
            "nic": "user,model=virtio-net-pci,ipv6=off",
            "device": "virtio-rng-pci",
            "virtfs": "local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap",
            "kernel": str(kernel),
            "initrd": str(initrd),
            "append": f'{KERNEL_OPTIONS} start="{script}"',
        }
        words = [word for name, value in options.items() for word in (f"-{name}", value)]
        command = ["qemu-system-x86_64", "-nodefaults", "-no-reboot", *words]
        # It ends by itself if this program dies, since its first process then does.
        self._log = folder / "guest.log"
        self._qemu = start(command, self._log, cleanup, alone=True)

    def await_boot(self) -> None:
        self._listener.settimeout(1)
        for _ in range(PATIENCE_S):
            if self._qemu.poll() is not None:
                break
            try:
                connection = self._listener.accept()[0]
            except TimeoutError:
                continue
            connection.settimeout(PATIENCE_S + ANSWER_S)
            self._stream = connection.makefile("rw")
            return
        raise RuntimeError("the guest didn't boot")

    def last_words(self) -> str:
        return "\n".join(self._log.read_text(errors="replace").splitlines()[-LAST_LINES:])

    def call(self, method: str, *arguments: object) -> Any:
        with self._lock:
            print(json.dumps([method, *arguments]), file=self._stream, flush=True)
            try:
                answer = self._stream.readline()
            except TimeoutError:
                answer = ""
        if not answer:
            raise RuntimeError(f"the guest failed in {method}. Its log ends with:\n{self.last_words()}")
        return json.loads(answer)


def _start_script(port: int) -> str:
    return f"""set -e
export PATH=/usr/local/bin:/usr/bin:/usr/sbin:/bin:/sbin
export JAVA_HOME={shlex.quote(os.environ.get("JAVA_HOME", ""))}
echo {GUEST_NAME} > /proc/sys/kernel/hostname
for switch in /sys/devices/system/cpu/cpu[1-9]/online; do echo 1 > "$switch"; done
ip link set lo up
ip link set eth0 up
ip address add 10.0.2.15/24 dev eth0
cd {shlex.quote(str(CHECKOUT))}
exec {shlex.quote(sys.executable)} -B -m audit.kernel.inside {HOST_ADDRESS} {port}
"""
