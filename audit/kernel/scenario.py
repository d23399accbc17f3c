"""What is done to the network while its hosts send."""

import signal
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack
from multiprocessing.pool import ThreadPool
from pathlib import Path
from typing import NamedTuple

from . import plan
from .cluster import NAMES, Cluster
from .guest import Guest
from .plan import Json
from .processes import wait_until

PAUSE_BETWEEN_COMMITS_S = 0.1
COMMITS_PER_FILE = 5


class Step(NamedTuple):
    name: str
    commits: int
    seconds: float
    # Open vSwitch then empties its cache, after which packets may pass those that it looks up.
    refills_cache: bool


class Record(NamedTuple):
    steps: list[Step]
    by_tenant: dict[str, Json]
    aborts: list[str]


class Scenario:
    def __init__(self, folder: Path, old: Path, new: Path, commits: int, commits_in_restart: bool, cleanup: ExitStack) -> None:
        self._commits_in_restart = commits_in_restart
        self._old, self._new, self._least_commits = old, new, commits
        self._guest = Guest(folder, cleanup)
        self._cluster = Cluster(folder, old, cleanup)
        self._steps: list[Step] = []
        self._commits = 0

    def run(self) -> Record:
        self._set_up()
        self._step("traffic starts", self._start_traffic, committing=False, refills_cache=True)
        self._step("agents upgraded", self._upgrade_agents)
        self._step("commits alone", lambda: None)
        self._step("leader killed", self._kill_leader)
        self._step("controllers upgraded", self._upgrade_controllers)
        self._step("Open vSwitch restarted", self._restart, committing=self._commits_in_restart, refills_cache=True)
        self._step("commits again", lambda: None)
        by_tenant = self._guest.call("stop_traffic")
        self._try_known_bugs()
        return Record(self._steps, by_tenant, self._guest.call("aborts"))

    def _try_known_bugs(self) -> None:
        """Fragments expire, so in a slow guest theirs may not show."""
        if self._guest.call("learns_an_association"):
            print("Known bug 3-T80 did not show in this run. If it is fixed, make its loss a fault.")
        else:
            print("Known bug 3-T80 showed, as expected: SCTP's data got no acknowledgement in mid-stream.")
        if not self._guest.call("fragments_are_isolated"):
            raise RuntimeError("a few thousand lone fragments of one tenant cost another a large reply")
        self._guest.call("shrink_fragment_store")
        if self._guest.call("fragments_are_isolated"):
            print("Known bug 3-X5 did not show in this run. If it is fixed, make its loss a fault.")
        else:
            print("Known bug 3-X5 showed, as expected: one tenant's lone fragments cost another a large reply.")

    def _set_up(self) -> None:
        self._cluster.await_all()
        self._cluster.apply_fabric()
        self._guest.await_boot()
        self._start_agents(self._old)
        print("The guest has", self._guest.call("describe"), flush=True)
        self._cluster.await_switches()
        for tenant in plan.TENANTS:
            self._cluster.commit(tenant, 0, serves_hosts=True)
        self._apply_file()

    def _apply_file(self) -> None:
        if self._commits % COMMITS_PER_FILE == 0:
            self._cluster.commit(plan.GROUPED, self._commits)

    def _step(
        self,
        name: str,
        action: Callable[[], None],
        committing: bool = True,
        refills_cache: bool = False,
    ) -> None:
        began, before = time.monotonic(), self._commits
        self._guest.call("begin_step", len(self._steps))
        done = threading.Event()
        # A failure ends the program, and must not wait for the other thread.
        with ThreadPool(1) as background:
            commits = background.apply_async(self._commit_until, [done]) if committing else None
            action()
            done.set()
            if commits:
                commits.get()
        step = Step(name, self._commits - before, time.monotonic() - began, refills_cache)
        self._steps.append(step)
        print(f"{name}: {step.commits} commits in {step.seconds:.0f} s", flush=True)

    def _commit_until(self, done: threading.Event) -> None:
        least = self._commits + self._least_commits
        while self._commits < least or not done.is_set():
            self._commits += 1
            self._cluster.commit(plan.COMMITTER, self._commits, serves_hosts=True)
            self._guest.call("note_in_force", self._commits)
            self._apply_file()
            time.sleep(PAUSE_BETWEEN_COMMITS_S)

    def _start_traffic(self) -> None:
        self._guest.call("start_traffic")
        time.sleep(2)

    def _start_agents(self, build: Path) -> None:
        controllers = self._cluster.agent_addresses(plan.HOST_ADDRESS)
        self._guest.call("start_agents", str(build), str(self._cluster.certificates), controllers)

    def _upgrade_agents(self) -> None:
        def exit_code() -> object:
            return self._guest.call("exit_code_of_first_agents")

        self._start_agents(self._new)
        wait_until("the old agents have given way", lambda: exit_code() is not None)
        if exit_code() != 0:
            raise RuntimeError(f"the old agents exited with {exit_code()}")

    def _kill_leader(self) -> None:
        leader, before = self._cluster.leader(), self._commits
        self._cluster.stop(leader, signal.SIGKILL)
        wait_until("commits go on without the leader", lambda: self._commits > before + 2)
        self._cluster.start(leader, self._old)
        self._cluster.await_all()

    def _upgrade_controllers(self) -> None:
        for name in NAMES:
            self._cluster.stop(name, signal.SIGTERM)
            self._cluster.start(name, self._new)
            self._cluster.await_all()
            self._cluster.await_switches()
        if self._old != self._new:
            self._cluster.command("cluster", "raise-level")

    def _restart(self) -> None:
        """The guest goes on answering meanwhile, so that it learns what is in force."""
        self._guest.call("begin_restart", str(self._new))
        said = self._guest.last_words()
        while not self._guest.call("has_restarted"):
            time.sleep(0.5)
            if said != (said := self._guest.last_words()):
                print("The guest says:", said.rpartition("\n")[2], flush=True)
        self._cluster.await_switches()
        time.sleep(1)
