"""A lab of three controllers and three leaves on Open vSwitch."""

import contextlib
import json
import os
import shutil
import signal
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from audit.lab import HITLESS, Lab

from .waiting import PATIENCE_S, attempt, run, until

LEAVES = ("leaf-1", "leaf-2", "leaf-3")


class Fabric:
    def __init__(self, folder: Path) -> None:
        self.folder = folder / "lab"
        self._workload = folder / "workload"

    def start(self) -> None:
        (self._workload / "tenants").mkdir(parents=True)
        switches = [{"id": leaf, "capacity": 20_000} for leaf in LEAVES]
        links = [
            {"a": {"switch": leaf, "port": 49}, "b": {"switch": LEAVES[index - 1], "port": 50}} for index, leaf in enumerate(LEAVES)
        ]
        (self._workload / "fabric.json").write_text(json.dumps({"switches": switches, "links": links}))
        run(HITLESS, "lab", "up", "--dir", self.folder, "--workload", self._workload, "--dataplane", "ovs")
        self.lab = Lab(self.folder / "lab.json")

    def stop(self) -> None:
        attempt(HITLESS, "lab", "down", "--dir", self.folder)

    def hitless(self, *words: object) -> str:
        return run(HITLESS, *words, "--lab", self.folder)

    def commit(self, *words: object) -> None:
        self.hitless(*words, "--timeout", f"{PATIENCE_S}s")

    def read(self, path: str) -> Any:
        """Empty if there is no such thing."""

        def answered() -> Any:
            answers = (self.lab.call(name, "GET", f"/v1/{path}", timeout_s=60) for name in self.lab.controllers)
            return next((answer for answer in answers if answer.status in (200, 404)), None)

        answer = until(f"{path} could be read", answered)
        return answer.body if answer.status == 200 else {}

    def ovs_folder(self, switch: str) -> Path:
        return Path(self.lab.switches[switch]["frames"].removeprefix("unix:"))

    def vsctl(self, switch: str, *words: str) -> None:
        run("ovs-vsctl", f"--db=unix:{self.ovs_folder(switch)}/db.sock", *words)

    def _noted(self, controller: str) -> Any:
        return json.loads((self.folder / "pids" / f"{controller}.json").read_text())

    def kill(self, *controllers: str) -> None:
        for pid in [self._noted(name)["pid"] for name in controllers]:
            os.kill(pid, signal.SIGKILL)

    @contextlib.contextmanager
    def agent_away(self, switch: str) -> Iterator[None]:
        pid = self.lab.switches[switch]["agentPid"]
        os.kill(pid, signal.SIGSTOP)
        try:
            until(f"{switch} was unreachable", lambda: not self.read(f"switches/{switch}").get("reachable"))
            yield
        finally:
            os.kill(pid, signal.SIGCONT)
        until(f"{switch} was reachable", lambda: self.read(f"switches/{switch}").get("reachable"))

    def restart(self, *controllers: str) -> None:
        for name in controllers:
            run(HITLESS, "lab", "restart", "--dir", self.folder, name)

    def restore(self, backup: Path, token: str) -> None:
        """As the runbook has it, once all controllers have been killed."""
        for name in self.lab.controllers:
            command = self._noted(name)["command"]
            shutil.rmtree(next(word.removeprefix("--data-dir=") for word in command if word.startswith("--data-dir=")))
            run(*command, f"--restore-from={backup}")
        self.restart(*self.lab.controllers)
        confirming = [HITLESS, "restore", "--confirm", "--keep-token", token, "--lab", self.folder]
        until("the restore was confirmed", lambda: attempt(*confirming).returncode == 0)
