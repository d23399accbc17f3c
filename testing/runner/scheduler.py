"""Starts each job, in the given order, as soon as the machine has room for it."""

import os
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from .job import Job, Result
from .process import Process

SECONDS_BETWEEN_LAB_STARTS = 8
# These end a hang, and say nothing of speed.
TIMES_THE_USUAL = 5
LEAST_LIMIT_S = 10 * 60


@dataclass(frozen=True)
class Machine:
    cores: int
    memory_gib: int

    @staticmethod
    def this() -> "Machine":
        memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
        return Machine(len(os.sched_getaffinity(0)), memory >> 30)

    def carries(self, jobs: list[Job]) -> bool:
        """A job that asks for more than there is runs by itself."""
        return len(jobs) == 1 or (
            sum(job.cores for job in jobs) <= self.cores and sum(job.memory_gib for job in jobs) <= self.memory_gib
        )


class Scheduler:
    def __init__(self, jobs: list[Job], machine: Machine, logs: Path, least_limit_s: float = LEAST_LIMIT_S) -> None:
        self._waiting = list(jobs)
        self._running: list[Process] = []
        self._failed_stages: set[str] = set()
        self._machine = machine
        self._logs = logs
        self._least_limit_s = least_limit_s
        self._next_lab_at = 0.0

    def results(self) -> Iterator[Result]:
        try:
            while self._waiting or self._running:
                for result in self._ended() + self._impossible():
                    if result.failed:
                        self._failed_stages.add(result.job.stage)
                    yield result
                self._start_what_fits()
                time.sleep(0.1)
        finally:
            for process in self._running:
                process.end()

    def _ended(self) -> list[Result]:
        ended = {process: result for process in self._running if (result := process.poll())}
        self._running = [process for process in self._running if process not in ended]
        return list(ended.values())

    def _impossible(self) -> list[Result]:
        """One result for each stage that can't run."""
        lost = [job for job in self._waiting if self._failed_stages.intersection(job.after)]
        self._waiting = [job for job in self._waiting if job not in lost]
        now, results = time.monotonic(), []
        for job in {job.stage: job for job in lost}.values():
            why = f"{job.stage}: not run, since {' and '.join(job.after)} failed"
            results.append(Result(job, self._logs / job.after[0] / "log", now, now, failed=[why]))
        return results

    def _start_what_fits(self) -> None:
        for job in list(self._waiting):
            running = [process.job for process in self._running]
            if not self._is_due(job, running):
                continue
            if not self._machine.carries([*running, job]):
                return  # Or small jobs would keep a large one waiting until the end.
            self._waiting.remove(job)
            limit_s = max(self._least_limit_s, TIMES_THE_USUAL * job.usual_s) * max(1, job.cores / self._machine.cores)
            self._running.append(Process(job, self._logs / job.name, limit_s))
            if job.starts_a_lab:
                self._next_lab_at = time.monotonic() + SECONDS_BETWEEN_LAB_STARTS

    def _is_due(self, job: Job, running: list[Job]) -> bool:
        unfinished = running + self._waiting
        if self._failed_stages.intersection(job.after) or any(other.stage in job.after for other in unfinished):
            return False
        if job.runs_alone:
            return not running and all(other.runs_alone for other in self._waiting)
        return not job.starts_a_lab or time.monotonic() >= self._next_lab_at
