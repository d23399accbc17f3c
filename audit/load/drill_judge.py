"""Judges the record of drills.py, in which a packet's address names the one request whose policy it must have met."""

import collections
import functools
import itertools

from . import model
from .judge import REFUSALS, Floor, Judge

LONGEST_OUTAGE = 10  # Seconds, which is a commit's usual time-out.


class DrillJudge(Judge):
    def can_be_judged(self):
        return True

    def checks(self):
        return self.outcomes, self.reads, self.packets, self.outages, self.tokens, self.members, self.intruders

    def is_given_up(self, c):
        return bool(self.during("given-up", c["t0"], c["t1"]))

    def outcomes(self):
        acknowledged, owners, makers = self.ok("commit"), {}, {}
        self.counts["versions"] = len({(c["tenant"], c["body"]["version"]) for c in acknowledged})
        for c in sorted(acknowledged, key=lambda c: c["t1"]):
            b = c["body"]
            if (first := makers.setdefault((c["tenant"], b["version"]), c))["id"] != c["id"]:
                self.find("reused-number", c["t1"], f"{first['id']} had that version before {self.describe(c)}")
            if (owner := owners.setdefault(b["tenantNumber"], c["tenant"])) != c["tenant"]:
                self.find("reused-number", c["t1"], f"{owner} had that number before {self.describe(c)}")
            last = [one for one in self.by_id[c["tenant"], c["id"]] if one.get("final")][-1:]
            if self.is_given_up(c) or not last or last[0]["status"] in (0, 503):
                self.counts["commits that may be given up" if self.is_given_up(c) else "commits not looked up"] += not c.get("last")
            elif last[0]["body"].get("version") != b["version"]:
                self.find("lost-commit", c["t1"], f"{self.describe(c)} AND {self.describe(last[0])}")
        self.refused = {c["n"] for c in self.calls["commit"] if c["body"].get("reason") in REFUSALS and not self.is_given_up(c)}
        for c in self.calls["commit"]:
            if c["n"] in self.refused and any(one["status"] == 200 and not self.is_given_up(one) for one in self.by_id[c["tenant"], c["id"]]):
                self.find("refused-took-effect", c["t1"], self.describe(c))
            if c.get("last") and c is self.by_id[c["tenant"], c["id"]][-1] and c["status"] != 200:
                self.find("never-settles", c["t1"], self.describe(c))

    def reads(self):
        kept = collections.defaultdict(list)
        for c in self.ok("commit"):
            self.is_given_up(c) or kept[c["tenant"]].append((c["t1"], c["body"]["version"]))
        floors = {tenant: Floor(seen) for tenant, seen in kept.items()}
        digests = {(c["tenant"], c["body"]["version"]): model.digest(model.items(self.requests[c["n"]]["change"].get("put"))) for c in self.ok("commit")
                   if not self.is_given_up(c)}
        for c in self.calls["tenant"]:
            if c["status"] in (200, 404) and c["tenant"] in floors:
                version = c["body"].get("version", 0)
                self.counts["reads of tenants"] += 1
                if version < floors[c["tenant"]](c["t0"]):
                    self.find("stale-read", c["t1"], f"version {floors[c['tenant']](c['t0'])} was acknowledged before {self.describe(c)}")
                elif version and digests.get((c["tenant"], version), c["body"]["digest"]) != c["body"]["digest"]:
                    self.find("wrong-read", c["t1"], self.describe(c))

    def packets(self):
        streams, tenants = model.streams(self.run["leaves"]), {c["tenant"] for c in self.ok("commit")}
        forward = functools.cache(lambda n, stream: model.forward(model.items(self.requests[n]["change"].get("put")), *streams[stream][:3])[1])
        in_force = collections.defaultdict(list)
        for c in self.ok("commit"):
            c["body"]["state"] == "COMMITTED" or self.is_given_up(c) or in_force[c["tenant"]].append((c["t1"], c["body"]["version"]))
        in_force, versions = {t: Floor(seen) for t, seen in in_force.items()}, {c["n"]: c["body"]["version"] for c in self.ok("commit") if not self.is_given_up(c)}
        for stream, t, *arrivals in self.probes + [[p["stream"], p["t0"], *p["arrivals"]] for p in self.of["zero"] if p["arrivals"]]:
            entry, tenant = streams[stream][:3], streams[stream][3][0]
            is_open = entry[1] != model.SHARED_PORT and tenant in tenants
            self.counts["probes"] += is_open
            if is_open and not arrivals:
                if self.during("distrust", t - 1, t + 1):
                    self.counts["probes excused"] += 1
                else:
                    self.find("dropped", t, f"{tenant}'s probe into {entry}")
            for _, out in arrivals:
                n = int(out[3][6:].replace(":", ""), 16)
                name = ("leak" if not is_open or self.requests.get(n, {}).get("tenant") != tenant else "mix" if forward(n, stream) != out else
                        "refused-took-effect" if n in self.refused else "stale-packet" if n in versions and versions[n] < in_force[tenant](t) else None)
                name and self.find(name, t, f"{tenant}'s probe into {entry} came out as {out}, which names request {n}")

    def outages(self):
        for s in self.spans["must-serve"]:
            for tenant in {c["tenant"] for c in self.calls["commit"] if c.get("last")}:
                times = [s["t0"], *sorted(c["t1"] for c in self.ok("commit") if c["tenant"] == tenant and s["t0"] < c["t1"] < s["t1"]), s["t1"]]
                gap, since = max((b - a, a) for a, b in itertools.pairwise(times))
                self.counts["ms at most without a bystander's commit"] = max(self.counts["ms at most without a bystander's commit"], int(gap * 1000))
                gap > LONGEST_OUTAGE and self.find("outage", since, f"{tenant} could commit nothing for {gap:.0f} s of {s['do']}")

    def tokens(self):
        for c in self.calls["misuse"]:
            self.counts["calls with a revoked token"] += 1
            c["status"] in (0, 401, 403, 503) or self.find("token", c["t1"], f"{c['key']} was revoked before {self.describe(c)}")
