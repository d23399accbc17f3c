"""The lab's processes: signalled by the pids in lab.json, and started by their lines in pids/."""

import json
import os
import signal
import subprocess
from pathlib import Path

from .record import wait_until


class Process:
    def __init__(self, lab, pid):
        described = {file.stem: json.loads(file.read_text()) for file in lab.folder.glob("pids/*")}
        self.name = next(name for name, each in described.items() if each["pid"] == pid)
        self.command = described[self.name]["command"]
        self.pid = pid
        self._log = lab.folder / "logs" / f"{self.name}.log"
        self._children = []

    def flag(self, name):
        return next(word for word in self.command if word.startswith(f"{name}=")).partition("=")[2]

    def send(self, number):
        os.kill(self.pid, number)

    def pause(self):
        """Returns what wakes it."""
        pid = self.pid
        os.kill(pid, signal.SIGSTOP)
        return lambda: os.kill(pid, signal.SIGCONT)

    def stop(self, number=signal.SIGKILL):
        self.send(number)
        self.await_exit(self.pid)

    def await_exit(self, pid):
        wait_until(f"{self.name} exits", lambda: not _runs(pid))

    def runs(self):
        return _runs(self.pid)

    def start(self):
        with self._log.open("a") as log:
            child = subprocess.Popen(
                self.command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self._children.append(child)
        self.pid = child.pid

    def end_children(self):
        """`lab down` doesn't know those that were started here."""
        for child in self._children:
            child.kill()
            child.wait()


class Processes:
    """Switches that share a process each get a Process for it, so only one may restart it."""

    def __init__(self, lab):
        described = json.loads(lab.file.read_text())
        self.controllers = {c["name"]: Process(lab, c["pid"]) for c in described["controllers"]}
        self.switches = {s["id"]: Process(lab, s["pid"]) for s in described["switches"]}
        self.agents = {s["id"]: Process(lab, s["agentPid"]) for s in described["switches"]}

    def all(self):
        return [*self.controllers.values(), *self.agents.values(), *self.switches.values()]

    def diallers(self):
        """Controllers by their names, and agents by their switches'."""
        return {name: each.pid for name, each in {**self.controllers, **self.agents}.items()}


def _runs(pid):
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return False
    # A process's first thread can be a zombie while the others still hold its ports.
    return "State:\tZ" not in status or "Threads:\t1\n" not in status
