"""One process of the check, and what came of it."""

from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


@dataclass(frozen=True)
class Job:
    stage: str
    name: str
    # Called when the job starts, since the build writes the class paths. It gets the job's folder.
    command: Callable[[Path], list[str]]
    cwd: Path = ROOT
    cores: int = 2
    memory_gib: int = 2
    # Stages that must have passed first.
    after: tuple[str, ...] = ("build",)
    # Its folder must hold JUnit's reports afterwards. Any other job counts as one test.
    is_junit: bool = False
    # A lab needs far more cores to start than to run, so two never start at the same moment.
    starts_a_lab: bool = False
    # It waits until all others have ended.
    runs_alone: bool = False
    # On a machine that has the cores it asks for.
    usual_s: int = 0


@dataclass
class Result:
    job: Job
    log: Path
    began: float = 0
    ended: float = 0
    passed: int = 0
    failed: list[str] = field(default_factory=list)
    skipped: list[str] = field(default_factory=list)
