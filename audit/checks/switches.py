"""What the tables held, and what the agents accepted."""

from collections import Counter

from .. import policy, tables


def committed_flows_stay(history):
    """Each dump holds all of some version that could be in force, unless it was rebooted."""
    for dump in history.record.of("dump"):
        if history.was_rebooted(dump["switch"], dump["began"], dump["ended"]):
            continue
        for tenant in history.tenants:
            held = _held(dump, tenant)
            missing = [
                _wanted(dump, tenant, colours) - held
                for colours in tenant.possible(dump["began"], dump["ended"]).values()
            ]
            if all(missing):
                where = f"{dump['switch']} at {dump['began']:.3f}"
                yield f"{where} lacked tenant {tenant.number}'s {min(missing, key=len, default='')}"


def untouched_flows_are_not_rewritten(history):
    """Removing a flow and adding it again would set its packet count back."""
    number = history.tenants[policy.STILL_TENANT].reads[-1]["number"]
    last = {}
    for dump in history.record.of("dump"):
        switch = dump["switch"]
        for owner, table, meaning, packets in dump["flows"]:
            if owner == number and table == tables.RULES:
                at, before = last.get((switch, meaning), (dump["began"], 0))
                if packets < before and not history.was_rebooted(switch, at, dump["ended"]):
                    yield f"{switch} rewrote {meaning} between {at:.3f} and {dump['ended']:.3f}"
                last[switch, meaning] = dump["began"], packets


def tables_end_exact(history):
    """The last dumps hold the last versions' rules and attachments, and nobody else's flows."""
    numbers = {tenant.reads[-1]["number"] for tenant in history.tenants}
    for switch, dump in {each["switch"]: each for each in history.record.of("dump")}.items():
        if strays := [flow for flow in dump["flows"] if flow[0] not in numbers]:
            yield f"{switch} has flows of no tenant with a policy: {strays[:3]}"
        for tenant in history.tenants:
            wanted = _wanted(dump, tenant, tenant.versions[tenant.last]["colours"])
            if (held := _held(dump, tenant)) != wanted:
                difference = f"lacks {list(wanted - held)} and has {list(held - wanted)} too many"
                yield f"tenant {tenant.number} on {switch} {difference}"


def older_epochs_are_rejected(history):
    """Only a switch that lost its disk may forget its epoch, and even it takes no older write."""
    highest = Counter()
    for entry in history.record.of("witness"):
        switch, did, at = entry["switch"], entry["did"], entry["at"]
        if did in ("epoch", "accepted", "serving"):
            epoch = entry["numbers"][1 if did == "serving" else 0]
            forgot = did == "serving" and history.lost_its_disk(switch, at)
            if epoch < highest[switch] and not forgot:
                yield f"{switch} had accepted epoch {highest[switch]}, and then logged {entry}"
            highest[switch] = max(highest[switch], epoch)


def _held(dump, tenant):
    number = tenant.reads[-1]["number"]
    return Counter(
        (table, what) for owner, table, what, _ in dump["flows"] if owner == number and what
    )


def _wanted(dump, tenant, colours):
    return Counter(tables.expected(policy.items(tenant.number, colours), dump["switch"]))
