"""Questions the 503s. One is never a wrong answer, so a cluster that gave nothing else would pass every other check."""

from typing import TYPE_CHECKING

from . import model

if TYPE_CHECKING:
    from .judge import Judge

OF_CONTROLLERS, OF_SWITCHES = "controller overload lag clock", "mute frozen off boot damage evicted"
READS = ("tenant", "history", "diff", "list", "fabric")


def judge_reads(j: "Judge", enough: float) -> None:
    """A read needs no switch. It must be answered once the controllers have had no fault for `enough` seconds."""
    for call in (call for what in READS for call in j.calls[what] if "key" not in call):
        if not j.during(OF_CONTROLLERS, call["t0"] - enough, call["t1"]):
            j.counts["reads that had to be answered"] += 1
            if call["status"] in (0, 503):
                j.find("needless-503", call["t1"], f"no controller had a fault: {j.describe(call)}")


def judge_commits(j: "Judge", enough: float) -> None:
    """A commit with time enough gets no 503 while all is well, and an outcome once it has been offered for so long to a majority."""
    for (tenant, _), calls in j.by_id.items():
        attempts = [call for call in calls if call["what"] == "commit"]
        if len({call["n"] for call in attempts}) != 1 or attempts[0]["timeout"] < enough or "key" in attempts[0]:
            continue
        change = j.requests[attempts[0]["n"]]["change"]
        touched = j.touched(tenant, change)
        for call in attempts:
            all_is_well = not j.during(f"{OF_CONTROLLERS} {OF_SWITCHES}", call["t0"] - enough, call["t1"])
            j.counts["commits that had to be answered"] += all_is_well
            if call["status"] != 503:
                continue
            if all_is_well:
                j.find("needless-503", call["t1"], f"nothing had a fault: {j.describe(call)}")
            elif not _may_await_collection(tenant, change) and _was_offered(j, attempts, call["t1"] - enough, call["t1"], touched):
                j.find("no-outcome", call["t1"], f"it changes {sorted(touched)}, and had been offered for {enough} s: {j.describe(call)}")


def _may_await_collection(tenant: str, change: dict) -> bool:
    """Another tenant's old version can keep table space or an attachment for 12 s, and for 12 s more after each handover."""
    return tenant.startswith("fill") or any(key[1:] == ("a", model.SHARED_PORT, model.SHARED_VLAN) for key in model.items(change.get("put")))


def _was_offered(j: "Judge", attempts: list[dict], t0: float, t1: float, touched: set[str]) -> bool:
    """All that time its switches and a majority were well, and it was at a healthy controller but for pauses of a second."""
    reached = t0
    for call in sorted(attempts, key=lambda call: call["t0"]):
        if call["t0"] <= reached + 1 and call["status"] == 503 and not j.during("controller", call["t0"], call["t1"], [call["at"]]):
            reached = max(reached, call["t1"])
    return reached >= t1 and not j.during("lag", t0, t1) and all(calm for _, calm in j.calm(t0, t1, touched))
