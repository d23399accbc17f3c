"""Sends probes down every lane of every tenant, and notes what comes out."""

import itertools
import random
import time

from . import policy
from .frames import EdgePort, frame
from .record import now, wait_until

_BURST, _PAUSE_S = 4, 0.004


class Probes:
    def __init__(self, lab, record):
        self._record = record
        self._numbers = itertools.count(1)
        self._sent = {}
        self._ports = {
            (leaf, port): EdgePort(lab, leaf, port, self._arrived)
            for leaf in policy.LEAVES
            for port in (policy.ENTRY_PORT, policy.EXIT_PORT)
        }
        ports = self._ports.values()
        wait_until("the edge ports connect", lambda: all(p.connected.is_set() for p in ports))
        self.flush()
        self._sent.clear()

    def run(self, stop, busy_tenants):
        """Half of the probes go to tenants with a commit in flight."""
        while not stop.is_set():
            for turn in range(_BURST):
                tenants = (turn % 2 and list(busy_tenants)) or policy.TENANTS
                self._record.events.append(
                    self.send(random.choice(tenants), random.choice(policy.LANES))
                )
            time.sleep(_PAUSE_S)

    def send(self, tenant, lane):
        """Returns the probe's event, which fills as frames arrive."""
        number = next(self._numbers)
        event = {"kind": "probe", "tenant": tenant, "lane": lane, "sent": now(), "arrivals": []}
        self._sent[number] = event
        port = self._ports[policy.LEAVES[lane], policy.ENTRY_PORT]
        port.send(frame(policy.entry_vlan(tenant), number, policy.address(lane)))
        return event

    def flush(self):
        """Waits until a new probe has come down each lane, and then for those on other spines."""
        for lane in policy.LANES:
            sent = []

            def one_arrived():
                sent.append(self.send(policy.STILL_TENANT, lane))
                return any(probe["arrivals"] for probe in sent)

            wait_until(f"lane {lane} carries a probe", one_arrived)
        time.sleep(1)

    def _arrived(self, number, arrival):
        if number in self._sent:
            self._sent[number]["arrivals"].append([now(), arrival])
