"""What the audit saw, as events with a `kind`. The checks read nothing else."""

import json
import time

_WALL_AT_ZERO = time.time() - time.monotonic()


def now():
    """Unix time that never goes back."""
    return _WALL_AT_ZERO + time.monotonic()


class AuditError(Exception):
    """The audit could not go on."""


def wait_until(what, condition, limit_s=180):
    """Returns the condition's first true result."""
    deadline = now() + limit_s
    while not (result := condition()):
        if now() > deadline:
            raise AuditError(f"waited {limit_s} s in vain until {what}")
        time.sleep(0.1)
    return result


class Record:
    def __init__(self, events=()):
        self.events = list(events)

    def add(self, kind, **fields):
        event = {"kind": kind, **fields}
        self.events.append(event)
        return event

    def of(self, kind):
        return [event for event in self.events if event["kind"] == kind]

    def save(self, path):
        path.write_text("".join(json.dumps(event) + "\n" for event in self.events))

    @staticmethod
    def load(path):
        return Record(map(json.loads, path.read_text().splitlines()))
