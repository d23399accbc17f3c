"""A job while it runs."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
import uuid
from collections.abc import Iterator
from pathlib import Path

from . import junit
from .job import Job, Result

# With this exit code a script says that this machine can't run it, and why in its last line.
SKIPPED = 77
MARKER = "HITLESS_CHECK_JOB"
SECONDS_TO_DUMP = 3
SECONDS_TO_CLEAN_UP = 10


class Process:
    def __init__(self, job: Job, folder: Path, limit_s: float) -> None:
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir(parents=True, exist_ok=True)
        self.job = job
        self._folder = folder
        self._limit_s = limit_s
        self._marker = str(uuid.uuid4())
        self._result = Result(job, folder / "log", began=time.monotonic())
        with self._result.log.open("wb") as log:
            self._child = subprocess.Popen(
                job.command(folder),
                cwd=job.cwd,
                env=os.environ | {MARKER: self._marker, "PYTHONFAULTHANDLER": "1"},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def poll(self) -> Result | None:
        """Its result, once it has ended or hangs."""
        result, code = self._result, self._child.poll()
        result.ended = time.monotonic()
        if code is None and result.ended - result.began < self._limit_s:
            return None
        if code is None:
            self._dump_threads()
        if code != 0:
            self.end()
        if code is None:
            result.failed.append(f"{self.job.name}: it had not ended after {self._limit_s:.0f} s")
        elif self.job.is_junit:
            junit.count(self._folder, result)
            if not result.failed and (code != 0 or not (result.passed or result.skipped)):
                result.failed.append(f"{self.job.name}: exit code {code}, after {result.passed} tests")
        elif code == 0:
            result.passed = 1
        elif code == SKIPPED:
            result.skipped.append(f"{self.job.name}: {self._last_line()}")
        else:
            result.failed.append(f"{self.job.name}: exit code {code}. {self._last_line()}")
        return result

    def end(self) -> None:
        """Ends all that it started, such as a detached lab, which would starve the jobs after it."""
        self._signal_all(signal.SIGTERM)
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._child.wait(SECONDS_TO_CLEAN_UP)
        self._signal_all(signal.SIGKILL)
        self._child.wait()

    def _dump_threads(self) -> None:
        """Each JVM and each Python writes its threads to its own output, which for the job itself is the log."""
        for process in self._processes():
            with contextlib.suppress(OSError):
                program = (process / "exe").readlink().name
                if program == "java":
                    os.kill(int(process.name), signal.SIGQUIT)
                elif program.startswith("python"):
                    os.kill(int(process.name), signal.SIGABRT)
        time.sleep(SECONDS_TO_DUMP)

    def _signal_all(self, number: signal.Signals) -> None:
        for process in self._processes():
            with contextlib.suppress(OSError):
                os.kill(int(process.name), number)

    def _processes(self) -> Iterator[Path]:
        inherited = f"{MARKER}={self._marker}".encode()
        for environment in Path("/proc").glob("[0-9]*/environ"):
            with contextlib.suppress(OSError):
                if inherited in environment.read_bytes().split(b"\0"):
                    yield environment.parent

    def _last_line(self) -> str:
        return self._result.log.read_text(errors="replace").strip().rpartition("\n")[2][:200]
