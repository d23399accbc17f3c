"""Holds a record against the promises."""

from collections import Counter

from .. import policy
from . import commits, packets, switches

CHECKS = [
    packets.one_version_per_packet,
    packets.packets_follow_commit_order,
    packets.no_loss,
    commits.one_outcome_per_request,
    commits.versions_follow_commit_order,
    commits.refusals_are_deserved,
    commits.reads_are_linearizable,
    commits.commits_take_effect,
    switches.committed_flows_stay,
    switches.untouched_flows_are_not_rewritten,
    switches.tables_end_exact,
    switches.older_epochs_are_rejected,
]


def evidence(history):
    """How much the checks had to go on."""
    record = history.record
    requests = record.of("request")
    posts = [[a for a in each["answers"] if not a["lookup"]] for each in requests]
    outcomes = Counter(each["answers"][-1]["reason"] or "committed" for each in requests)
    losses = list(packets.losses(history))
    verdicts = Counter(verdict for _, verdict in losses)
    rejections = [each["at"] for each in record.of("witness") if each["did"] == "rejected"]
    wakings = [each for each in history.faults if each["do"] == "zombie wakes"]
    return {
        "faults": len(history.faults) - len(wakings),
        **{f"requests {outcome}": count for outcome, count in outcomes.most_common()},
        "requests answered twice": sum(sum(a["status"] == 200 for a in p) > 1 for p in posts),
        "requests abandoned": sum("abandoned" in each for each in requests),
        "answers unknown": sum(a["status"] in (0, 503) for each in posts for a in each),
        "reads": len(record.of("read")),
        "probes arrived": sum(bool(each["arrivals"]) for each in record.of("probe")),
        "probes denied": verdicts["denied"],
        "probes excused": verdicts["excused"],
        "probes lost on a cut link": sum(
            history.was_down(policy.LEAVES + policy.SPINES, at, at, verbs=["cutLink"])
            for at in (probe["sent"] for probe, verdict in losses if verdict == "excused")
        ),
        "table dumps": len(record.of("dump")),
        "stale orders rejected": len(rejections),
        "of those, as a zombie woke": sum(
            each["began"] < at < each["ended"] for at in rejections for each in wakings
        ),
    }
