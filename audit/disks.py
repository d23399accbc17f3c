"""Slows a controller's syncs, through a library that is preloaded into it. Needs a C compiler."""

import contextlib
import subprocess

from .record import AuditError

_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

/* The delay is the size of a file: a byte for each millisecond. */
static int later(const char *name, int fd) {
  struct stat delay;
  if (stat(getenv("AUDIT_SYNC_DELAY"), &delay) == 0) usleep(delay.st_size * 1000);
  return ((int (*)(int))dlsym(RTLD_NEXT, name))(fd);
}

int fsync(int fd) { return later("fsync", fd); }
int fdatasync(int fd) { return later("fdatasync", fd); }
"""


class Disks:
    def __init__(self, folder):
        self._folder, self._library = folder, folder / "slow-syncs.so"
        compiler = ["cc", "-shared", "-fPIC", "-o", self._library, "-xc", "-", "-ldl"]
        if subprocess.run(compiler, input=_SOURCE, text=True).returncode != 0:
            raise AuditError("cc failed. Are gcc and libc6-dev installed?")

    def command(self, controller, plain):
        """The command, changed so that this controller's disk can be slowed."""
        delay = f"AUDIT_SYNC_DELAY={self._delay(controller)}"
        return plain if delay in plain else ["env", f"LD_PRELOAD={self._library}", delay, *plain]

    @contextlib.contextmanager
    def slowing(self, controller, delay_ms):
        self._delay(controller).write_bytes(bytes(delay_ms))
        try:
            yield
        finally:
            self._delay(controller).unlink()

    def _delay(self, controller):
        return self._folder / f"{controller}.sync-delay"
