"""Holds the record of the wide lab against the promises."""

import functools

from . import network


@functools.lru_cache(maxsize=256)
def _model(tenant, shade, tweaks):
    return network.Model(network.items(tenant, shade, tweaks))


def _arrivals(tenant, policy, edge, service):
    tweaks = frozenset(map(tuple, policy["tweaks"]))
    return _model(tenant, policy["shade"], tweaks).arrivals(edge, service)


def in_force_at_every_edge(record):
    """A probe is handled under the version in force, or under one that was on its way."""
    for sweep in record.of("sweep"):
        tenant = sweep["tenant"]
        for edge, service, arrivals in sweep["probes"]:
            allowed = [_arrivals(tenant, each, edge, service) for each in sweep["policies"]]
            if arrivals not in allowed:
                what = f"tenant {tenant}'s probe from {network.LEAVES[edge]} to service {service}"
                yield f"{what} at {sweep['sent']:.3f} came out as {arrivals}, not one of {allowed}"


def evidence(record):
    narrow, sweeps = record.of("narrow commit"), record.of("sweep")
    return {
        "narrow commits": len(narrow),
        "in force while edges couldn't flip": sum(each["passed_stall"] for each in narrow),
        "held back by an edge that they concern": sum(map(_was_rightly_held_back, narrow)),
        "wide commits": len(record.of("wide commit")),
        "wide waves queued": sum(each["count"] for each in record.of("queued")),
        "controllers killed": len(record.of("fault")),
        "probes from every edge": sum(len(each["probes"]) for each in sweeps),
    }


def _was_rightly_held_back(commit):
    return not commit["passed_stall"] and any(
        _arrivals(commit["tenant"], commit["before"], edge, service)
        != _arrivals(commit["tenant"], commit["after"], edge, service)
        for edge in commit["stalled"]
        for service in network.SERVICES
    )
