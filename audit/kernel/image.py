"""Makes the guest's kernel and first file system out of Debian's packages.

The guest has no disk. It sees this machine's files under a layer in memory, and so runs the same Open vSwitch,
Java and Python. No package is installed here, and nothing needs root.
"""

import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

MODULES = """virtio_pci virtio_net virtio_rng 9pnet_virtio 9p overlay
    crc32c_generic openvswitch nf_conntrack_netlink veth 8021q"""

# The kernel passes on what it doesn't know of its command line as the environment.
INIT = """#!/busybox sh
for module in $(/busybox cat /modules/order); do /busybox insmod "/modules/$module" 2>/dev/null; done
/busybox mkdir /shared /changes /host
/busybox mount -t 9p -o trans=virtio,ro,cache=loose,msize=512000 host /shared
/busybox mount -t tmpfs none /changes
/busybox mkdir /changes/upper /changes/work
/busybox mount -t overlay -o lowerdir=/shared,upperdir=/changes/upper,workdir=/changes/work none /host
/busybox mount -t proc none /host/proc
/busybox mount -t sysfs none /host/sys
/busybox mount -t devtmpfs none /host/dev
for folder in run var/log/openvswitch var/lib/openvswitch etc/openvswitch; do
  /busybox mount -t tmpfs none "/host/$folder"
done
/busybox chroot /host /bin/sh "$start"
"""


def prepare(folder: Path) -> tuple[Path, Path]:
    """The kernel and the initial RAM disk. The downloads are kept in the folder."""
    if not (folder / "root").exists():
        folder.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=folder) as scratch:
            _unpack(Path(scratch), folder)
    root = folder / "root"
    (root / "init").write_text(INIT)
    (root / "init").chmod(0o755)
    _run(root, "sh", "-c", "find . | ./busybox cpio -o -H newc > ../initrd")
    return folder / "kernel", folder / "initrd"


def _unpack(scratch: Path, folder: Path) -> None:
    # This machine's own lists may be missing, or name a kernel that the mirror no longer has.
    (scratch / "lists/partial").mkdir(parents=True)
    own = ["-o", f"Dir::State::Lists={scratch}/lists", "-o", f"Dir::Cache={scratch}"]
    _run(scratch, "apt-get", *own, "update")
    depends = _run(scratch, "apt-cache", *own, "depends", "linux-image-amd64")
    version = re.findall(r"Depends: linux-image-(\S+)", depends)[0]
    _run(scratch, "apt-get", *own, "download", f"linux-image-{version}", "busybox-static")
    for package in scratch.glob("*.deb"):
        _run(scratch, "dpkg-deb", "--extract", package.name, "files")
    files, root = scratch / "files", scratch / "root"
    if not (files / "lib").exists():
        (files / "lib").symlink_to("usr/lib")
    _run(scratch, "depmod", "--basedir", str(files), version)
    probe = ["modprobe", "-d", str(files), "-S", version, "--show-depends", "--all"]
    needed = re.findall(r"^insmod (\S+)", _run(scratch, *probe, *MODULES.split()), re.MULTILINE)
    modules = [Path(name) for name in dict.fromkeys(needed)]
    (root / "modules").mkdir(parents=True)
    for module in modules:
        shutil.copy(module, root / "modules")
    (root / "modules/order").write_text("\n".join(module.name for module in modules))
    shutil.copy(next(files.glob("**/bin/busybox")), root)
    shutil.copy(files / f"boot/vmlinuz-{version}", folder / "kernel")
    root.rename(folder / "root")


def _run(folder: Path, *command: str) -> str:
    environment = {**os.environ, "PATH": os.environ["PATH"] + ":/usr/sbin:/sbin", "LC_ALL": "C"}
    done = subprocess.run(
        command, cwd=folder, env=environment, capture_output=True, text=True, check=False
    )
    if done.returncode != 0:
        raise RuntimeError(f"{' '.join(command)} failed:\n{done.stderr}")
    return done.stdout
