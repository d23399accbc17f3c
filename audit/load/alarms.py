"""Whether the record bears out an alarm that advises an eviction. A controller keeps those after their cause has ended,
with the second in which it raised them. The delays are those of docs/overload.md, and are counted in tenths of a second."""

import calendar
import re
import time

from . import model

SILENT, WRONG, NOTICED = 5, 60, 3  # Seconds: of silence for either alarm; for a wrong switch that answers; until silence is noticed.
REDIAL, CONFIRMED = 1, 2  # Seconds: from the end of a fault until the agent is heard; without a fault, in which a write is confirmed.
UNDONE = ("TIMED_OUT", "SWITCH_UNREACHABLE", "CANCELLED")  # The refusals of a commit that may have begun.


def tenths(t0, t1):
    return (t0 + i / 10 for i in range(round((t1 - t0) * 10)))


class Alarm:
    def __init__(self, judge, at, text):
        self.judge, self.at, self.text = judge, at, text

    def is_true(self):
        if found := re.match(r"\S+Z: (\S+) was found to hold wrong rules", self.text):
            return any(self.stayed_wrong(found[1], t) for t in self.moments())
        if found := re.match(r"\S+Z: A failed commit of tenant (\S+) may have left .*? don't change (.*?) wait", self.text):
            return any(all(self.was_silent(switch, t) and self.may_hold_failed_commit(found[1], switch, t) for switch in found[2].split(", "))
                       for t in self.moments())
        return bool(self.judge.spans["clock"]) and "the clock of" in self.text

    def moments(self):
        """At which that controller's wall clock showed the alarm's second."""
        shown = calendar.timegm(time.strptime(self.text[:19], "%Y-%m-%dT%H:%M:%S"))
        step = lambda span: int(span["do"].split()[-2])
        for error in {0, *map(step, self.judge.spans["clock"])}:
            for t in tenths(shown - error, shown - error + 1.1):
                if error == sum(map(step, self.judge.during("clock", t, t, [self.at]))):
                    yield t

    def awake(self, t0, t1):
        """The seconds in which that controller ran."""
        return sum(not self.judge.during("asleep", t, t, [self.at]) for t in tenths(t0, t1)) / 10

    def calm(self, switch, t0, t1):
        return sum(calm for _, calm in self.judge.calm(t0, t1, [switch])) / 10

    def silences(self, switch, t0, t1):
        return [span for span in self.judge.during("mute frozen off boot", t0, t1, [switch]) if span["do"] != "slowControl"]

    def was_silent(self, switch, t):
        since = t
        while (earlier := min([since] + [span["t0"] for span in self.silences(switch, since - REDIAL, since)])) < since:
            since = earlier
        return self.awake(since, t) >= SILENT

    def stayed_wrong(self, switch, t):
        """Dumps have lacked flows for long enough, with no time between or after them in which a repair would have been confirmed."""
        period, since = (self.judge.run["leaves"] + len(model.SPINES)) / 8, t
        dumps = [d for d in self.judge.whole if d["switch"] == switch and d["t0"] <= t]
        for seen in sorted((d["t0"] for d in dumps if d["lacks"]), reverse=True):
            if self.calm(switch, seen, since) > period + CONFIRMED or self.heard_right(switch, dumps, seen, since) > SILENT:
                break
            since = seen
        return since < t and self.awake(since - period, t) >= (SILENT if self.was_silent(switch, t) else WRONG)

    def heard_right(self, switch, dumps, t0, t1):
        """The seconds in which dumps found it right and that controller could hear it, however slowly and whatever ailed the others."""
        right = [d["t0"] for d in dumps if t0 < d["t0"] < t1]
        return sum(not self.silences(switch, t, t) and not self.judge.during("controller", t, t, [self.at]) for t in tenths(min(right), max(right))) / 10 if right else 0

    def may_hold_failed_commit(self, tenant, switch, t):
        for (owner, id), refusal in self.judge.refused.items():
            if owner == tenant and refusal["body"]["reason"] in UNDONE:
                attempts = [a for a in self.judge.by_id[tenant, id] if a["what"] == "commit" and "w" in a and a["t0"] < refusal["t1"]
                            and a["n"] == refusal.get("n", a["n"]) and self.changes(self.judge.requests[a["n"]], switch)]
                if attempts:
                    # A client that gave up may learn of the refusal only at the end of the run.
                    sent, ended = min(a["t0"] for a in attempts), min(refusal["t1"], max(a["t0"] + a["timeout"] for a in attempts))
                    if self.may_have_begun(switch, sent, min(ended, t - SILENT)) and not self.was_undone(tenant, switch, ended, t):
                        return True
        return False

    def changes(self, request, switch):
        change, tenant = request["change"], request["tenant"]
        named = {key[0] for part in ("put", "delete") for key in model.items(change.get(part))}
        if change.get("replace") or "rollbackTo" in change:
            named |= {key[0] for policy in self.judge.policy[tenant] for key in policy}
        return (switch in named or tenant in model.FILED) and not request["bad"]

    def may_have_begun(self, switch, t0, t1):
        """No commit begins on a switch that is known to be silent."""
        return t0 <= t1 and any(not self.silences(switch, t, t) for t in tenths(t0 - NOTICED, t1))

    def was_undone(self, tenant, switch, ended, t):
        """A later version is collected only once the switch has confirmed the undo."""
        return self.judge.newest(tenant, ended) < self.judge.collected[tenant](t) or self.calm(switch, ended, t) > CONFIRMED
