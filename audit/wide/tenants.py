"""One tenant's only operator, who therefore knows what is in force, and its probes."""

import itertools
import random

from ..clients import PATIENT_MS, is_decided
from ..frames import EdgePort, frame
from ..policy import ENTRY_PORT, EXIT_PORT
from ..record import AuditError, now, wait_until
from . import network


class Edges:
    def __init__(self, lab):
        self._numbers, self._arrivals = itertools.count(1), {}
        self._entries = [EdgePort(lab, leaf, ENTRY_PORT, self._arrived) for leaf in network.LEAVES]
        exits = [
            EdgePort(lab, network.LEAVES[each], EXIT_PORT, self._arrived)
            for each in network.SERVICES
        ]
        ports = self._entries + exits
        wait_until("the edge ports connect", lambda: all(p.connected.is_set() for p in ports))

    def sweep(self, tenant, policies):
        """Probes each service from each edge. Returns the event once all probes have entered."""
        sent = now()
        probes = [
            [edge, service, self._send(tenant, edge, service)]
            for service in network.SERVICES
            for edge in range(len(network.LEAVES))
        ]
        # A port keeps its order, and every policy delivers its last probe.
        last = probes[-len(network.LEAVES) :]
        wait_until("every edge's last probe arrives", lambda: all(each[2] for each in last))
        return dict(kind="sweep", tenant=tenant, sent=sent, policies=policies, probes=probes)

    def _send(self, tenant, edge, service):
        number = next(self._numbers)
        self._arrivals[number] = []
        addresses = network.address(service), network.source(edge)
        self._entries[edge].send(frame(network.vlan(tenant), number, *addresses))
        return self._arrivals[number]

    def _arrived(self, number, arrival):
        self._arrivals[number].append(arrival)


class Operator:
    def __init__(self, lab, tenant):
        self._lab, self.tenant = lab, tenant
        self._requests = itertools.count(1)
        self.policy = {"shade": 0, "tweaks": []}

    def shaded(self):
        return {**self.policy, "shade": self.policy["shade"] + 1}

    def tweaked(self, tweak):
        """With that tweak, or without it if it has it."""
        return {**self.policy, "tweaks": sorted(set(self.policy["tweaks"]) ^ {tweak})}

    def commit(self, policy, wait="IN_FORCE"):
        """Returns once some controller has said that it has got that far."""
        path = f"/v1/tenants/{network.name(self.tenant)}/commits"
        body = {
            "requestId": f"r-{next(self._requests)}",
            "timeoutMs": PATIENT_MS,
            "wait": wait,
            "replace": True,
            "put": network.items(self.tenant, **policy),
        }

        def got_there():
            answer = self._lab.call(random.choice(self._lab.controllers), "POST", path, body)
            if answer.status != 200 and is_decided(answer.status):
                raise AuditError(f"a commit to {path} was refused: {answer.body}")
            return answer.status == 200 and answer.body["state"] in (wait, "IN_FORCE", "COLLECTED")

        wait_until(f"a commit to {path} is {wait}", got_there)
        self.policy = policy
