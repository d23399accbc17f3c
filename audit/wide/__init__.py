"""What only a wide fabric reaches: rule 12, and wide waves that queue.

Edges flip within milliseconds of each other, so a wrong IN_FORCE would seldom meet a probe. The
agents of some edges are therefore paused. An answer that comes meanwhile leaves those edges
stamping the old version for as long as the probes take.
"""

import contextlib
import itertools
import random
import re
import threading
import time
from concurrent import futures

from ..drive import start
from ..policy import SPINES
from ..processes import Processes
from ..record import Record, now, wait_until
from . import checks, network
from .tenants import Edges, Operator

_WIDE_ROUNDS, _NARROW_S, _COMMITS_IN_A_STALL = 4, 60, 3
_STALL_S = 0.5


class WideRun:
    def __init__(self, lab, record):
        self._lab, self._record = lab, record
        self.processes = Processes(lab)
        self._edges = Edges(lab)
        self._operators = [Operator(lab, tenant) for tenant in network.TENANTS]

        agents = self.processes.agents
        groups = {}
        for edge, leaf in enumerate(network.LEAVES):
            groups.setdefault(agents[leaf].pid, []).append(edge)
        for tweaked in SPINES + network.LEAVES[: len(network.SERVICES)]:
            groups.pop(agents[tweaked].pid, None)
        # The edges whose agents share a process, if no tweak has to write to any of its switches.
        self._groups = list(groups.values())

    def drive(self):
        for operator in self._operators:
            operator.commit(operator.policy)
        for _ in range(_WIDE_ROUNDS):
            self._wide_round()
        for controller in self._lab.controllers:
            page = wait_until("metrics come", lambda: self._lab.read(controller, "/metrics"))
            count = re.search(r"^hitless_waves_queued_total (\S+)", page, re.MULTILINE)[1]
            self._record.add("queued", count=int(float(count)))

        stop, until = threading.Event(), now() + _NARROW_S
        killer = start(self._kill_controllers, stop)
        try:
            while now() < until:
                self._narrow_round(random.choice(self._operators))
        finally:
            stop.set()
            killer.result()

    def notices_a_false_answer(self):
        """Takes COMMITTED for IN_FORCE while an edge can't flip, and so makes the check fail."""
        operator, group = self._operators[0], self._groups[0]
        with self._stalling([network.LEAVES[group[0]]]):
            operator.commit(operator.tweaked(("port", 0, group[0])), wait="COMMITTED")
            sweep = self._edges.sweep(operator.tenant, [operator.policy])
        return any(checks.in_force_at_every_edge(Record([sweep])))

    def _wide_round(self):
        """All tenants change every switch at once. No agent answers at first, so waves pile up."""

        def change(operator):
            before, after = operator.policy, operator.shaded()
            commit = start(operator.commit, after)
            while futures.wait([commit], random.uniform(0, 2)).not_done:
                self._sweep(operator, before, after)
            commit.result()
            self._record.add("wide commit", tenant=operator.tenant)
            self._sweep(operator, after)

        with self._stalling(self.processes.agents):
            changes = [start(change, each) for each in self._operators]
            time.sleep(_STALL_S)
        for each in changes:
            each.result()

    def _narrow_round(self, operator):
        """Tweaks the policy while some edges can't flip, until a commit waits for them."""
        stalled = random.choice(self._groups)
        with self._stalling([network.LEAVES[stalled[0]]]) as wake:
            for _ in range(_COMMITS_IN_A_STALL):
                edges = stalled if random.random() < 0.25 else range(len(network.LEAVES))
                before, after = operator.policy, operator.tweaked(self._tweak(operator, edges))
                commit = start(operator.commit, after)
                passed_stall = not futures.wait([commit], _STALL_S).not_done
                if not passed_stall:
                    wake()
                commit.result()
                self._sweep(operator, after)
                self._record.add(
                    "narrow commit",
                    tenant=operator.tenant,
                    before=before,
                    after=after,
                    stalled=stalled,
                    passed_stall=passed_stall,
                )
                if not passed_stall:
                    return

    @staticmethod
    def _tweak(operator, edges):
        undoes = operator.policy["tweaks"] and random.random() < 0.3
        return random.choice(operator.policy["tweaks"]) if undoes else network.random_tweak(edges)

    def _sweep(self, operator, *policies):
        self._record.events.append(self._edges.sweep(operator.tenant, policies))

    @contextlib.contextmanager
    def _stalling(self, switches):
        """Pauses their agents, and gives what wakes them early."""
        by_pid = {self.processes.agents[each].pid: self.processes.agents[each] for each in switches}
        with contextlib.ExitStack() as wakings:
            for each in by_pid.values():
                wakings.callback(each.pause())
            yield wakings.close

    def _kill_controllers(self, stop):
        for name, process in itertools.cycle(self.processes.controllers.items()):
            if stop.wait(5):
                return
            self._record.add("fault", do="killController", began=now())
            process.stop()
            process.start()
            wait_until(f"{name} is ready", lambda: self._lab.is_ready(name))
