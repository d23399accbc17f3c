"""Holds isolations, and the commits beside absent switches, against docs/fabric.md and docs/overload.md."""

import collections
import itertools
from typing import TYPE_CHECKING, Any, NamedTuple

from . import model
from .absences import GIVEN_UP, ISOLATED

if TYPE_CHECKING:
    from .judge import Judge

Event = dict[str, Any]
# Seconds: until a silence is noticed; the longest pause; for a prompt answer; from a switch's return until its links have answered.
NOTICED, PAUSE, PROMPT, REOPENED = 3, 10, 5, 1
AWAY, ANY_FAULT = "mute frozen off boot", "mute frozen off boot damage evicted detour planned"
NEVER = float("inf")


class Stay(NamedTuple):
    """One isolation, which began between `after` and `seen`, and ended between `last_seen` and `over`."""

    switch: str
    cause: str
    after: float
    seen: float
    last_seen: float
    over: float


def stays_in(polls: list[Event]) -> list[Stay]:
    """The ledger's time of an isolation tells it from the next."""
    polls, found = sorted(polls, key=lambda poll: poll["t0"]), []
    for switch in {switch for poll in polls for switch in poll["switches"]}:
        times = [poll["switches"].get(switch, {}).get("since") for poll in polls]
        for since, run in itertools.groupby(range(len(polls)), times.__getitem__):
            if since:
                first, *_, last = 2 * list(run)
                over = polls[last + 1]["t1"] if last + 1 < len(polls) else NEVER
                found.append(Stay(switch, polls[first]["switches"][switch]["cause"], polls[first - 1]["t0"] if first else 0, polls[first]["t1"], polls[last]["t0"], over))
    return found


class AbsenceJudge:
    def __init__(self, j: "Judge") -> None:
        self.j, self.stays = j, stays_in(j.of["isolations"])
        self.judged: list[Event] = []  # The commits that had to pass.
        self.rightful = collections.defaultdict(list)
        for stay in filter(self.has_cause, self.stays):
            self.rightful[stay.switch].append(stay)

    def check(self) -> None:
        for stay in self.stays:
            self.j.counts[f"isolations ({stay.cause})"] += 1
            if stay not in self.rightful[stay.switch]:
                self.j.find("needless-isolation", stay.seen, f"{stay.switch} was isolated as {stay.cause}, and had given no cause")
            elif late := self.overstayed(stay):
                self.j.find("stayed-isolated", late, f"{stay.switch}, isolated since {self.j.rel(stay.seen)}, was back and well, and still isolated at {self.j.rel(stay.last_seen)}")
        for call in self.j.calls["commit"]:
            if call.get("beside"):
                self.check_answer(call)
            for switch in call["body"].get("isolatedSwitches", []):
                self.check_sealed(call, switch)

    def is_isolated(self, switches: Any, t0: float, t1: float) -> bool:
        """Whether the links of one of those may rightly have been closed."""
        return any(stay.after <= t1 and t0 <= stay.over + REOPENED for switch in switches for stay in self.rightful[switch])

    def awaits_agent(self, link: str, t0: float, t1: float) -> bool:
        """Whether one end had returned from an isolation, and the other had been mute ever since."""
        for near, far in itertools.permutations(link.split()):
            for stay in (stay for stay in self.rightful[near] if stay.last_seen <= t1):
                heard = stay.over
                while later := [span["t1"] for span in self.j.during("mute", heard, heard, [far]) if span["t1"] > heard]:
                    heard = max(later)
                if stay.over < heard and t0 <= heard + REOPENED:
                    return True
        return False

    def neighbours(self, switch: str) -> list[str]:
        return model.leaves(self.j.run["leaves"]) if switch in model.SPINES else list(model.SPINES)

    def has_cause(self, stay: Stay) -> bool:
        j, when = self.j, (stay.after - NOTICED, stay.seen)
        if stay.cause == "OPERATOR":
            return bool(j.during("planned", *when, [stay.switch]))
        if stay.cause == "EVICTED":
            return bool(j.during("evicted", stay.after - 60, stay.seen, [stay.switch]))
        if not j.during(AWAY, *when, [stay.switch]):
            return False
        if stay.cause == "COMMIT":
            return any(j.requests[call["n"]]["change"].get("isolateSilent") and call["t0"] < stay.seen and when[0] < call["t0"] + call["timeout"] for call in j.calls["commit"])
        return self.seems_dead(stay.switch, *when) or all(
            self.seems_dead(other, *when) or j.during("link", *when, [" ".join(sorted((stay.switch, other)))]) for other in self.neighbours(stay.switch))

    def seems_dead(self, switch: str, t0: float, t1: float) -> bool:
        """It was off or blank, or stood still for longer than a pause, counting those that follow each other at once."""
        pauses = sorted((span["t0"], span["t1"]) for span in self.j.during("frozen", t0 - 2 * PAUSE, t1, [switch]))
        since = until = 0.
        for began, ended in pauses:
            since, until = since if began < until + NOTICED else began, max(until, ended)
        return (until >= t0 and min(until, t1) - since > PAUSE + .5) or any(off <= t1 and t0 <= due for off, due, _ in self.j.rebuilds[switch])

    def overstayed(self, stay: Stay) -> float | None:
        """When it should have been back. A switch that was dark before is held out, for twice as long each time."""
        earlier = sum(other.switch == stay.switch and other.cause == "DARK" and other.seen < stay.seen for other in self.stays)
        needed, run = PROMPT + (2 ** min(earlier - 1, 6) if earlier and stay.cause == "DARK" else 0), 0
        for t, is_calm in self.j.calm(stay.seen, stay.last_seen, [stay.switch], ANY_FAULT):
            run = run + 1 if is_calm and not self.j.during("controller lag", t, t) else 0
            if run > 10 * needed:
                return t
        return None

    def check_answer(self, call: Event) -> None:
        """Once the switch has been away for long enough, and while all else is well, the commit is made and answered promptly."""
        j, switch, t0, body = self.j, call["beside"], call["t0"], call["body"]
        is_urgent = j.requests[call["n"]]["change"].get("isolateSilent")
        planned, dark, mute = (j.during(kinds, t0, t0, [switch]) for kinds in ("planned", "off overdue", "mute"))
        if planned:
            since = t0 if dark else NEVER
        else:
            since = min(span["t0"] for span in dark) + ISOLATED if dark else min([NEVER] + [span["t0"] for span in mute]) + NOTICED + GIVEN_UP * (not is_urgent)
        others = set(model.leaves(j.run["leaves"]) + list(model.SPINES)) - {switch}
        lead = NOTICED if planned or is_urgent else ISOLATED if dark else GIVEN_UP
        if since > t0 or j.during("controller overload lag", t0 - lead, t0 + PROMPT) or j.during(ANY_FAULT, t0 - lead, t0 + PROMPT, others) \
                or j.during("link", t0 - lead, t0 + PROMPT) or self.is_isolated(others, t0, t0 + PROMPT):
            return
        j.counts["commits that had to pass an absent switch"] += 1
        self.judged.append(call)
        pending = [switch] * (switch not in model.SPINES)
        is_right = (body.get("pendingSwitches", []) == pending and (body.get("inForceElsewhere") if pending else body.get("state") in ("IN_FORCE", "COLLECTED"))
                    and body.get("isolatedSwitches", []) == pending * bool(is_urgent))
        if call["status"] != 200 or not is_right or call["t1"] > t0 + PROMPT:
            j.find("waited-for-absent", call["t1"], f"{switch} had been away for long enough: {j.describe(call)}")

    def check_sealed(self, call: Event, switch: str) -> None:
        """Nothing that enters there comes out elsewhere, of any tenant, until its agent is back."""
        j, streams = self.j, model.streams(self.j.run["leaves"])
        back = max([0] + [span["t1"] for span in j.during("mute", call["t1"], call["t1"], [switch]) if span["do"].startswith("urgent-deny")])
        back = min([back] + [e["t0"] for e in j.of["witness"] if e["switch"] == switch and e["t0"] > call["t1"]])
        for stream, t, *arrivals in j.probes:
            if streams[stream][0] == switch and call["t1"] < t < back:
                j.counts["probes into a switch that a commit had isolated"] += 1
                if any(at < back and out[0] != switch for at, out in arrivals):
                    j.find("not-isolated", t, f"a probe into {streams[stream][:3]} came out as {arrivals[0][1]} after {j.describe(call)}")
