"""Judges what the hosts counted."""

from . import plan
from .plan import Json
from .scenario import Record

COLUMNS = ("sent", "lost", "mixed", "stale", "reordered")


def faults(record: Record) -> list[str]:
    found = [f"ovs-vswitchd aborted: {line}" for line in record.aborts]
    for tenant, seen in record.by_tenant.items():
        for what in ("packets", "bytes"):
            sent, received = seen[what]
            if sent != received or sent == 0:
                found.append(f"{tenant}'s hosts sent {sent} {what}, and received {received}")
        if seen["pings"] == 0:
            found.append(f"no ping of {tenant} was answered")
        for number, step in enumerate(record.steps):
            counts = _datagrams(seen, number)
            # A tenant's own commit changes its path, and so may reorder its packets.
            keeps_order = tenant == plan.NEIGHBOUR.name and not step.refills_cache
            for column in ("lost", "mixed", "stale", *["reordered"] * keeps_order):
                if counts[column] != 0:
                    found.append(f"{step.name}: {counts[column]} datagrams of {tenant} {column}")
            if counts["sent"] == 0:
                found.append(f"{step.name}: {tenant} sent no datagram")
    return found


def table(record: Record) -> str:
    lines = []
    for tenant, seen in record.by_tenant.items():
        lines.append(f"\n{tenant + ', datagrams':<26}" + "".join(f"{c:>10}" for c in COLUMNS))
        for number, step in enumerate(record.steps):
            counts = _datagrams(seen, number)
            lines.append(f"  {step.name:<24}" + "".join(f"{counts[c]:>10}" for c in COLUMNS))
        (sent, received), (_, intact) = seen["packets"], seen["bytes"]
        lines.append(
            f"  {sent} packets in all, of which {sent - received} were lost;"
            f" {seen['pings']} pings; {intact} bytes over TCP"
        )
        if seen["lost_at"]:
            lines.append("  The lost datagrams left at " + ", ".join(seen["lost_at"]))
    return "\n".join(lines)


def _datagrams(seen: Json, step: int) -> dict[str, int]:
    counts = {name: by_step.get(str(step), 0) for name, by_step in seen["datagrams"].items()}
    return {**counts, "lost": counts["sent"] - counts["received"]}
