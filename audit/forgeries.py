"""Shows that each check can fail: a real record is doctored, and the check must object.

A forgery changes the record in place, and yields the checks that should now fail.
"""

import pickle

from . import policy, tables
from .checks import commits, packets, switches
from .checks.history import History


def _quiet_probe(history, wanted):
    """The last probe of such a tenant that arrived, with no switch down and no denial possible."""
    return next(
        probe
        for probe in reversed(history.record.of("probe")[:-100])
        if probe["arrivals"]
        and wanted(history.tenants[probe["tenant"]], probe)
        and not history.was_down(policy.LEAVES + policy.SPINES, probe["sent"], probe["sent"])
    )


def _is_still(tenant, _):
    return tenant.number == policy.STILL_TENANT


def _a_commit(history):
    return next(r for t in history.tenants for r, a in t.acknowledged if not a["lookup"])


def mixed_probe(history):
    _quiet_probe(history, _is_still)["arrivals"][0][1]["dscp"] = policy.MIXED_AT_SPINE
    yield packets.one_version_per_packet


def lost_probe(history):
    _quiet_probe(history, _is_still)["arrivals"].clear()
    yield packets.no_loss


def probe_under_an_old_version(history):
    def has_moved_on(tenant, probe):
        possible = tenant.possible(probe["sent"], probe["arrivals"][0][0]).values()
        return all(each[probe["lane"]] not in policy.FIRST_COLOURS for each in possible)

    probe = _quiet_probe(history, has_moved_on)
    lane = probe["lane"]
    probe["arrivals"][0][1] = policy.arrival(probe["tenant"], lane, policy.FIRST_COLOURS[lane])
    yield packets.packets_follow_commit_order


def forgotten_commit(history):
    _a_commit(history)["answers"][-1].update(status=404, lookup=True)
    yield commits.one_outcome_per_request


def refusal_that_took_effect(history):
    tenant = max(history.tenants, key=lambda each: each.last)
    for answer in tenant.versions[2]["answers"]:
        answer.update(status=400, reason="INVALID")
    yield commits.versions_follow_commit_order
    yield commits.refusals_are_deserved


def stale_read(history):
    max(history.tenants, key=lambda each: each.last).reads[-1].update(version=1, in_force=1)
    yield commits.reads_are_linearizable
    yield commits.commits_take_effect


def rewritten_flows(history):
    dump = [each for each in history.record.of("dump") if each["switch"] == "leaf-1"][-1]
    history.record.add(**{**dump, "flows": [[*flow[:3], 0] for flow in dump["flows"]]})
    yield switches.untouched_flows_are_not_rewritten


def leftover_rule(history):
    flows = history.record.of("dump")[-1]["flows"]
    flows.append(next(flow for flow in flows if flow[1] == tables.RULES))
    yield switches.tables_end_exact


def stale_write(history):
    for epoch in (1_000_001, 1_000_000):
        history.record.add("witness", at=0, switch="leaf-1", did="accepted", numbers=[epoch])
    yield switches.older_epochs_are_rejected


FORGERIES = [
    mixed_probe,
    lost_probe,
    probe_under_an_old_version,
    forgotten_commit,
    refusal_that_took_effect,
    stale_read,
    rewritten_flows,
    leftover_rule,
    stale_write,
]


def unnoticed(record):
    """A sentence for each forgery that got past a check."""
    original = pickle.dumps(record)
    for forge in FORGERIES:
        copy = pickle.loads(original)
        for check in list(forge(History(copy))):
            if not any(check(History(copy))):
                yield f"{check.__name__} didn't notice the forgery {forge.__name__}"
