"""Limits that only a failure reaches, even on a busy machine."""

import subprocess
import time
from collections.abc import Callable
from typing import Any

PATIENCE_S = 300


def until(what: str, condition: Callable[[], Any]) -> Any:
    deadline = time.monotonic() + PATIENCE_S
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise AssertionError(f"waited in vain until {what}")
        time.sleep(0.2)
    return result


def attempt(*command: object, **options: Any) -> subprocess.CompletedProcess[str]:
    return subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=2 * PATIENCE_S, **options)


def run(*command: object, **options: Any) -> str:
    done = attempt(*command, **options)
    if done.returncode != 0:
        raise AssertionError(f"{' '.join(done.args)} exited with {done.returncode}:\n{done.stdout}{done.stderr}")
    return done.stdout
