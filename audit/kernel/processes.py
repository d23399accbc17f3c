"""Starting things and waiting for them, on either side of the guest's wall."""

import os
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

CHECKOUT = Path(__file__).resolve().parents[2]

# Only a hang takes this long, even under emulation on a busy machine.
PATIENCE_S = 600


def hitless(build: Path, heap: str) -> list[str]:
    """The command of a built checkout."""
    options = f"-Xmx{heap} -XX:SoftMaxHeapSize={heap}"
    settings = [f"HITLESS_LIB={build}/cli/target/lib", f"HITLESS_JAVA_OPTS={options}"]
    return ["env", *settings, str(build / "packaging/bin/hitless")]


def start(command: list[str], log: Path, cleanup: ExitStack, alone: bool = False) -> subprocess.Popen[bytes]:
    """Alone in its session, it gets as much of a busy machine as any other session does."""
    with log.open("a") as output:
        process = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=output, stderr=output, start_new_session=alone
        )
    cleanup.callback(process.wait)
    cleanup.callback(process.kill)
    return process


def run(*command: str) -> str:
    done = subprocess.run(
        command,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=PATIENCE_S,
        check=False,
    )
    if done.returncode != os.EX_OK:
        raise RuntimeError(f"{' '.join(command)} failed:\n{done.stdout}")
    return done.stdout


def wait_until(what: str, holds: Callable[[], bool], patience_s: float = PATIENCE_S) -> None:
    began, minutes = time.monotonic(), 0
    while not holds():
        waited_s = time.monotonic() - began
        if waited_s > patience_s:
            raise TimeoutError(f"gave up waiting until {what}")
        if waited_s // 60 > minutes:
            minutes += 1
            print(f"Still waiting until {what}", flush=True)
        time.sleep(0.1)
