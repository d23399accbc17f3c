"""What happened to probes."""

import math
from collections import defaultdict

from .. import policy
from .history import Highest


def one_version_per_packet(history):
    """A probe comes out once, exactly as one committed version would have it."""
    ever = {
        (tenant.number, lane): {
            _key(policy.arrival(tenant.number, lane, request["colours"][lane]))
            for request in tenant.versions.values()
        }
        for tenant in history.tenants
        for lane in policy.LANES
    }
    for probe in history.record.of("probe"):
        fits = [_key(how) in ever[probe["tenant"], probe["lane"]] for _, how in probe["arrivals"]]
        if len(fits) > 1 or not all(fits):
            yield f"no one committed version explains {probe}"


def packets_follow_commit_order(history):
    """None sees a version older than one in force, or than one that its edge had stamped."""
    by_lane = defaultdict(list)
    for probe in history.record.of("probe"):
        if probe["arrivals"]:
            by_lane[probe["tenant"], probe["lane"]].append(probe)
    for (number, lane), probes in by_lane.items():
        fits = [(probe, _versions_that_fit(history.tenants[number], probe)) for probe in probes]
        stamped = Highest((p["arrivals"][0][0], min(versions)) for p, versions in fits if versions)
        for probe, versions in fits:
            if not versions:
                yield f"no version that could be in force explains {probe}"
            elif max(versions) < (earlier := stamped.before(probe["sent"])):
                yield f"its edge had stamped version {earlier}, and went back for {probe}"


def no_loss(history):
    for probe, verdict in losses(history):
        if verdict == "unexplained":
            yield f"lost: {probe}"


def losses(history):
    """Each probe that didn't arrive, and whether it was denied, excused or unexplained."""
    # A port keeps its order, so a probe had entered by the time that a later one came out.
    entered_by = [math.inf for _ in policy.LANES]
    for probe in reversed(history.record.of("probe")):
        tenant, lane, sent = probe["tenant"], probe["lane"], probe["sent"]
        if probe["arrivals"]:
            entered_by[lane] = min(entered_by[lane], probe["arrivals"][0][0])
            continue
        possible = history.tenants[tenant].possible(sent, entered_by[lane], policy.LEAVES[lane])
        colours = {each[lane] for each in possible.values()}
        if any(policy.arrival(tenant, lane, colour) is None for colour in colours):
            yield probe, "denied"
        elif any(history.was_down(policy.path(lane, colour), sent, sent) for colour in colours):
            yield probe, "excused"
        else:
            yield probe, "unexplained"


def _versions_that_fit(tenant, probe):
    lane, (arrived, how) = probe["lane"], probe["arrivals"][0]
    possible = tenant.possible(probe["sent"], arrived, policy.LEAVES[lane]).items()
    return [
        v for v, colours in possible if policy.arrival(tenant.number, lane, colours[lane]) == how
    ]


def _key(arrival):
    return arrival and frozenset(arrival.items())
