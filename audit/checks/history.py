"""A record arranged for the checks: each tenant's versions, and what was known of them when."""

import bisect
import itertools
import math
from collections import defaultdict

from .. import policy

_STOP_PACKETS = ("rebootSwitches", "pauseSwitches", "hangSwitches", "cutLink")
# A packet may be under way when a switch fails, and its queue takes a moment to drain afterwards.
_IN_FLIGHT_S = 1


class Highest:
    """The highest value that was seen before a time."""

    def __init__(self, sightings, least=1):
        sightings = sorted([(-math.inf, least), *sightings])
        self._times = [at for at, _ in sightings]
        self._values = list(itertools.accumulate((value for _, value in sightings), max))

    def before(self, at):
        return self._values[bisect.bisect_left(self._times, at) - 1]


class Tenant:
    def __init__(self, number, requests, reads):
        self.number, self.requests, self.reads = number, requests, reads
        self.acknowledged = [(r, a) for r in requests for a in r["answers"] if a["status"] == 200]
        loaded = {"id": "loaded", "colours": policy.FIRST_COLOURS, "sent": 0}
        self.versions = {1: loaded, **{a["version"]: r for r, a in self.acknowledged}}
        self.last = max(self.versions)
        self.submitted = Highest((r["sent"], version) for version, r in self.versions.items())
        self.committed = Highest(
            [(a["answered"], a["version"]) for _, a in self.acknowledged]
            + [(read["answered"], read["version"]) for read in reads]
        )
        in_force = [a for _, a in self.acknowledged if a["state"] != "COMMITTED"]
        self.in_force = Highest(
            [(a["answered"], a["version"]) for a in in_force]
            + [(read["answered"], read["in_force"]) for read in reads]
        )
        elsewhere = [a for _, a in self.acknowledged if a.get("excepted")]
        self._in_force_at = {
            leaf: Highest((a["answered"], a["version"]) for a in elsewhere if leaf not in a["excepted"])
            for leaf in policy.LEAVES
        }

    def possible(self, began: float, ended: float, edge: str | None = None) -> dict[int, list[int]]:
        """The colours of each version that a packet entering in that time may be stamped with."""
        oldest = self.in_force.before(began)
        if edge:
            oldest = max(oldest, self._in_force_at[edge].before(began))
        span = range(oldest, self.submitted.before(ended) + 1)
        return {each: self.versions[each]["colours"] for each in span if each in self.versions}


class History:
    def __init__(self, record):
        self.record = record
        self.faults = record.of("fault")
        events = defaultdict(list)
        for event in record.of("request") + record.of("read"):
            events[event["kind"], event["tenant"]].append(event)
        self.tenants = [Tenant(t, events["request", t], events["read", t]) for t in policy.TENANTS]

    def was_down(self, switches, began, ended, verbs=_STOP_PACKETS):
        """Faults of controllers and agents excuse nothing, and a cut only paths with both ends."""
        return any(
            fault["do"] in verbs
            and _is_hit(set(switches), fault)
            and fault["began"] - _IN_FLIGHT_S < ended
            and began < fault["ended"] + _IN_FLIGHT_S
            for fault in self.faults
        )

    def was_rebooted(self, switch, began, ended):
        return self.was_down([switch], began, ended, verbs=["rebootSwitches"])

    def lost_its_disk(self, switch, at):
        return self.was_down([switch], at, at, verbs=["rebootSwitches", "loseAgentDisks"])


def _is_hit(switches, fault):
    hit = [each in switches for each in fault["switches"]]
    return any(hit) and (fault["do"] != "cutLink" or all(hit))
