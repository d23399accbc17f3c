"""Judges a record. It learns the order of commits from the final histories, replays the changes that were sent through model.py,
and holds every answer, probe and dump against that. A clock matters only where a promise names a time, and then with slack."""

import bisect
import collections
import functools
import itertools
import json
import re
import traceback
from collections.abc import Iterable

from . import model, unanswered
from .absence_judge import AbsenceJudge
from .alarms import Alarm
from .connection_judge import ConnectionJudge

FINDINGS = {  # name: the promises of docs/promises.md that it breaks
    "mix": "P1 P4 P40", "leak": "P38 P39", "refused-took-effect": "P6 P15 P26", "stale-packet": "P22 P23 P178", "packet-order": "P5", "early-packet": "P1",
    "dropped": "P8 P47", "dropped-after-stall": "P8 P11", "dropped-after-reboot": "P8 P45", "flow-missing": "P7 P49", "rebuilt-late": "P45",
    "rewritten": "P10", "not-collected": "P24", "overflow": "P42", "tables-not-exact": "P3 P43 P46", "old-epoch": "P9", "switch-epoch-fell": "P12 P34",
    "lost-commit": "P2 P12 P13 P52", "two-outcomes": "P14 P15 P26", "reused-id": "P16", "version-order": "P17", "base-version": "P19",
    "wrongly-accepted": "P25 P30", "committed-late": "P20", "timed-out-early": "P20", "answered-late": "P21", "bad-rollback": "P27",
    "wrong-refusal": "P28", "waited-for-unchanged": "P28 P29", "wrong-reason": "P30 P42", "overload": "P44", "stale-read": "P12 P33 P34 P35",
    "needless-503": "P28 P33", "no-outcome": "P28 P29", "dropped-connection": "P8 P70",
    "wrong-read": "P18 P25 P36", "watch": "P37", "shared-attachment": "P39", "token": "P63 P64 P150", "odd-answer": "P11",
    "crash": "P56", "alarm": "P56", "no-exit": "P48 P54", "never-ready": "P53", "never-serves": "P50", "never-settles": "P3 P46",
    "undone": "P69 P13", "exit-code": "P68 P165", "members": "P60 P290", "certificate": "P65 P150", "member-certificate": "P65 P150", "protocol-zero": "P71",
    "agent-came-back": "P48 P9", "upgrade": "P62 P140", "reused-number": "P59 P132", "backup": "P13 P143", "restore": "P58 P59 P132",
    "outage": "P56 P66 P72", "full-disk": "P57 P143", "taken-back": "P14 P33 P35", "in-force-on-drift": "P22", "in-force-after-removal": "P22 P24",
    "cancel-missed": "P26", "stolen-switch": "P65", "held-by-agents": "P56", "same-as": "P31", "forged-frame": "P41", "fabric-edit": "P112",
    "full-table": "P42", "audit-trail": "P67", "not-put-back": "P51",
    "retention": "P32", "network-file": "P70", "other-tables": "P73", "wrong-member": "P134", "renewal": "P151", "entered-switch": "P147", "unfair": "P154",
    "trace": "P79", "stale-plan": "P161", "agent-exit": "P48 P130", "new-hardware": "P50",
    "needless-isolation": "P8 P180", "stayed-isolated": "P45 P181", "waited-for-absent": "P176 P177 P179", "not-isolated": "P184",
    "link-awaits-agent": "P8, as the known issue 9-T8 says",
    "lab": "none: the lab failed", "unjudged": "none: a check could not finish"}
REFUSALS = {"INVALID", "CONFLICT", "TABLE_FULL", "SWITCH_UNREACHABLE", "TIMED_OUT", "CANCELLED", "QUOTA"}
STATES = {"COMMITTED": 1, "IN_FORCE": 2, "COLLECTED": 3}
SLACK, REBUILD, ENOUGH = 2, 5, 7  # Seconds: beyond a deadline; for a rebooted switch; of a working cluster, in which a commit must succeed.
NEWER_FIELDS = ("hasSource", "rollbackTo")  # Of a version. The release before leaves them out.
NEVER = float("inf")


def load(folder):
    events = [json.loads(line) for name in ("record.jsonl", "dumps.jsonl", *folder.resolve().glob("connections.jsonl")) for line in open(folder / name)]
    probes, zeros = [], set()
    for line in open(folder / "probes.txt"):
        kind, *w = line.split()
        if kind in "sz":
            kind == "z" and zeros.add(len(probes))
            probes.append([int(w[0]), float(w[1])])
        elif kind == "a":
            probes[int(w[0])].append((float(w[1]), (w[2], int(w[3]), int(w[4]), w[5], int(w[6]))))
        else:
            events.append({"k": "span", "kind": "unplugged", "do": "unplugged", "who": [w[0]], "t0": float(w[1]), "t1": float(w[2])})
    events += [{"k": "zero", "stream": probes[n][0], "t0": probes[n][1], "arrivals": probes[n][2:]} for n in zeros]
    probes = [probe for n, probe in enumerate(probes) if n not in zeros]
    for line in sorted(line for file in (folder / "logs/witness").iterdir() for line in file.read_text().split("\n")[:-1]):
        at, switch, did, *numbers = line.split()
        events.append({"k": "witness", "t0": int(at) / 1e6, "switch": switch, "did": did, "numbers": list(map(int, numbers))})
    return events, probes


class Floor:
    """The highest value that had been seen by a given time, of something that only rises."""

    def __init__(self, seen):
        seen = sorted(seen)
        self.times, self.values = [t for t, _ in seen], [0, *itertools.accumulate((v for _, v in seen), max)]

    def __call__(self, t):
        return self.values[bisect.bisect_left(self.times, t)]


class Judge:
    def __init__(self, record):
        events, self.probes = self.record = record
        self.of, self.calls, self.spans, self.by_id = (collections.defaultdict(list) for _ in range(4))
        for e in events:
            self.of[e["k"]].append(e)
            e["k"] == "span" and self.spans[e["kind"]].append(e)
            e["k"] == "call" and self.calls[e["what"]].append(e)
            e["k"] == "call" and "id" in e and self.by_id[e["tenant"], e["id"]].append(e)
        self.run, self.requests = self.of["run"][0], {r["n"]: r for r in self.of["request"]}
        self.found, self.counts = collections.defaultdict(list), collections.Counter()
        for e in self.of["trouble"]:
            self.find(e["name"], e["t0"], e["text"])
        self.counts.update(e["what"] for e in self.of["count"])
        if self.can_be_judged():
            for check in self.checks():
                try:
                    check()
                except Exception:  # A record that contradicts itself may trip a check. The others still have their say.
                    self.find("unjudged", self.run["t0"], traceback.format_exc(-2))
        else:
            self.find("never-settles", self.run["t0"], "no history could be read at the end, so nothing else is judged")

    def can_be_judged(self):
        return any(c.get("final") and c["status"] == 200 for c in self.calls["history"])

    def checks(self):
        return (self.replay, self.outcomes, self.reads, self.refusals, self.unknowns, self.deadlines, self.tokens, self.packets, self.tables, self.epochs,
                self.commands, self.members, self.intruders, self.zeros, self.connections, self.absences.check)

    @functools.cached_property
    def absences(self) -> AbsenceJudge:
        return AbsenceJudge(self)

    @functools.cache
    def in_force_at(self, tenant: str, edge: str) -> Floor:
        """It counts the answers that were in force elsewhere, unless they excepted that edge."""
        everywhere = self.in_force[tenant]
        return Floor([*zip(everywhere.times, everywhere.values[1:]), *((t, version) for t, version, pending in self.elsewhere[tenant] if edge not in pending)])

    def find(self, name, t, text):
        self.found[name].append((t - self.run["t0"], text))

    def rel(self, t):
        return f"{t - self.run['t0']:.3f}"

    def ok(self, *whats):
        return [c for what in whats for c in self.calls[what] if c["status"] == 200]

    def during(self, kinds, t0, t1, who=None):
        return [s for kind in kinds.split() for s in self.spans[kind] if s["t0"] <= t1 and t0 <= s["t1"] and (who is None or set(who) & set(s["who"]))]

    def calm(self, t0, t1, switches, kinds="mute frozen off boot"):
        """The tenths of a second in which those switches, and all controllers but one, had no fault."""
        hit, sick = self.during(kinds, t0, t1, switches), self.during("controller overload", t0, t1)
        for t in (t0 + i / 10 for i in range(int((t1 - t0) * 10))):
            yield t, not any(s["t0"] <= t <= s["t1"] for s in hit) and len({c for s in sick if s["t0"] <= t <= s["t1"] for c in s["who"]}) < 2

    def mending(self, kind, t0, t1, switches):
        """Such a fault of those switches is going on, or they have had less than 5 calm seconds since."""
        return any(t0 <= s["t1"] or sum(calm for _, calm in self.calm(s["t1"], t0, s["who"])) < REBUILD * 10 for s in self.during(kind, t0 - 90, t1, switches))

    def describe(self, c):
        return f"{c['what']} {c.get('tenant', '')} {c.get('id', '')} at {c['at']}, {self.rel(c['t0'])} to {self.rel(c['t1'])}: {c['status']} {json.dumps(c['body'])[:260]}"

    def replay(self):
        """policy[tenant][version], the request that made it, and the earliest time at which it can have existed."""
        self.policy, self.maker, self.born, self.won = collections.defaultdict(lambda: [{}]), {}, collections.defaultdict(lambda: [0]), {}
        self.first = {}
        for c in (c for c in self.calls["commit"] if "w" in c):
            self.first[c["n"]] = min(c["t0"], self.first.get(c["n"], NEVER))
        self.first |= {a["n"]: a["t0"] for a in self.of["apply"]}
        self.history = {(v["tenant"], v["version"]): v for c in self.ok("history") if c.get("final") for v in c["body"]["versions"]}
        for (tenant, version), v in sorted(self.history.items()):
            policies, born, before = self.policy[tenant], self.born[tenant], self.maker.get((tenant, version - 1), {"change": {}})
            if version != len(policies) or (tenant, v["requestId"]) in self.won:
                self.find("version-order", born[-1], f"the history of {tenant} has a gap, or a request twice, at {v}")
                continue
            if v["requestId"].startswith("unconfirmed-"):
                self.counts["automatic rollbacks"] += 1
                if "confirmWithinMs" not in before["change"]:
                    self.find("bad-rollback", born[-1], f"{v} follows no commit with a window")
                request = {"id": v["requestId"], "n": None, "change": {"rollbackTo": max(0, version - 2)}}
                earliest = self.first.get(before.get("n"), 0) + before["change"].get("confirmWithinMs", 0) / 1000
            else:
                request = self.requests[int(v["comment"])]
                earliest = self.first.get(request["n"], 0)
                if request["bad"] or not earliest or request["id"] != v["requestId"] or request["tenant"] != tenant:
                    self.find("wrongly-accepted", earliest, f"{v} was invalid, a dry run, or another's")
                if request["change"].get("baseVersion", version - 1) != version - 1:
                    self.find("base-version", earliest, f"{v} had baseVersion {request['change']['baseVersion']}")
            policies.append(model.apply(policies[-1], request["change"], policies))
            born.append(max(born[-1], earliest))
            self.maker[tenant, version], self.won[tenant, v["requestId"]] = request, (version, request["n"])
        self.counts["versions"] = len(self.maker)
        self.counts.update("edits of machines" for request in self.maker.values() if "edit" in request["change"])
        seen = {state: collections.defaultdict(list) for state in ("COMMITTED", "IN_FORCE", "COLLECTED")}
        self.elsewhere = collections.defaultdict(list)  # (time, version, the edges that it excepts)
        self.snapshots = []  # (call, tenant, the latest version that it shows)
        for c in self.ok("commit", "lookup", "cancel", "tenant", "history", "diff", "list", "plan", "watch"):
            b, what = c["body"], c["what"]
            shown = ({t: 0 for t in self.born} | {t["tenant"]: t["version"] for t in b["tenants"]} if what == "list" else
                     {v["tenant"]: v["version"] for v in b["commits"]} if what == "watch" else
                     {c["tenant"]: b["versions"][0]["version"] if what == "history" else b.get("toVersion", b.get("version", 0))})
            for tenant, version in shown.items():
                seen["COMMITTED"][tenant].append((c["t1"], version))
                if what in ("tenant", "history", "diff", "list", "plan") and "old" not in c and not c.get("page"):
                    self.snapshots.append((c, tenant, version))
            for state in ("IN_FORCE", "COLLECTED")[:{"IN_FORCE": 1, "COLLECTED": 2}.get(b.get("state"), 0)]:
                seen[state][c["tenant"]].append((c["t1"], b["version"]))
            if b.get("inForceElsewhere"):
                self.elsewhere[c["tenant"]].append((c["t1"], b["version"], b["pendingSwitches"]))
            "inForceVersion" in b and seen["IN_FORCE"][c["tenant"]].append((c["t1"], b["inForceVersion"]))
        for c in self.calls["commit"]:
            for version in re.findall(r"(?:is at version|Version) (\d+)", c["body"].get("message", "")):
                seen["COMMITTED"][c["tenant"]].append((c["t1"], int(version)))
        self.snapshots += [(c, c["tenant"], 0) for what in ("tenant", "history") for c in self.calls[what] if c["status"] == 404 and "old" not in c]
        self.committed, self.in_force, self.collected = (collections.defaultdict(lambda: Floor([]), {t: Floor(s) for t, s in by.items()}) for by in seen.values())
        lacking = collections.defaultdict(list)
        for c, tenant, version in self.snapshots:
            lacking[tenant].append((version, c["t0"]))
        # lacked[tenant](v): the latest start of a read that didn't yet show v, which was therefore committed after that.
        self.lacked = collections.defaultdict(lambda: Floor([]), {t: Floor(s) for t, s in lacking.items()})

    def newest(self, tenant, t):
        return bisect.bisect_right(self.born[tenant], t) - 1

    def outcomes(self):
        self.refused = {}
        for (tenant, id), calls in self.by_id.items():
            version, winner = self.won.get((tenant, id), (None, None))
            told, variants = [], {c["n"] for c in calls if "n" in c}
            for c in sorted(calls, key=lambda c: c["t1"]):
                b, reason = c["body"], c["body"].get("reason") or c["body"].get("result")
                if c["status"] == 200 and "version" in b:
                    told.append((c, b["version"]))
                    if b["version"] != version:
                        self.find("two-outcomes" if version else "lost-commit", c["t1"], f"the history has version {version} for {self.describe(c)}")
                    elif c.get("n", winner) != winner:
                        self.find("reused-id", c["t1"], f"another change made the version of {self.describe(c)}")
                    elif (said := {"COMMITTED": self.in_force, "IN_FORCE": self.collected}.get(b.get("state"))) and version <= said[tenant](c["t0"]):
                        self.find("stale-read", c["t1"], f"it was known to be further on before {self.describe(c)}")
                elif reason in REFUSALS or reason == "ALREADY_REFUSED":
                    told += [(c, reason)] * (reason != "ALREADY_REFUSED")
                    reason in REFUSALS and c["status"] != 200 and self.refused.setdefault((tenant, id), c)
                    version and self.find("refused-took-effect", c["t1"], f"version {version} was made by {self.describe(c)}")
                elif reason == "REQUEST_ID_REUSED" and (len(variants) < 2 or c["n"] == winner and self.committed[tenant](c["t0"]) >= version):
                    self.find("reused-id", c["t1"], f"it is the id's own change: {self.describe(c)}")
                elif c["status"] == 404 and (any(o["t1"] < c["t0"] for o, _ in told) or version and self.committed[tenant](c["t0"]) >= version):
                    self.find("stale-read", c["t1"], f"its outcome was known before {self.describe(c)}")
                if c.get("final") and c is calls[-1] and c["status"] in (0, 503) or c.get("last") and c is calls[-1] and b.get("state") != "COLLECTED":
                    self.find("never-settles", c["t1"], self.describe(c))
            states = [(c, STATES[c["body"]["state"]]) for c in calls if c["status"] == 200 and c["body"].get("state") in STATES]
            reached = Floor((c["t1"], state) for c, state in states)
            for c, state in states:
                state < reached(c["t0"]) and self.find("taken-back", c["t1"], f"it had got further before {self.describe(c)}")
            if len({outcome for _, outcome in told}) > 1:
                self.find("two-outcomes", told[0][0]["t1"], " AND ".join(map(self.describe, {o: c for c, o in told}.values())))
            if winner and version <= self.committed[tenant](self.first.get(winner, 0)):
                self.find("version-order", self.first[winner], f"{tenant} {id} got version {version}, which was known before it was sent")
            self.counts[f"ids {'committed' if version else told[0][1] if told else 'with no outcome'}"] += 1
        for c in itertools.chain(*self.calls.values()):
            if c["status"] not in (0, 200, 400, 401, 403, 404, 409, 422, 503) or c["status"] in (400, 409, 422) and not c["body"].get("requestId") and c["what"] not in ("plan", "evict", "isolate", "handover", "raced", "change") \
                    or c["status"] in (401, 403) and "key" not in c:
                self.find("odd-answer", c["t1"], self.describe(c))
            if c["body"].get("retryAfterMs", 0) > 1000:
                self.find("overload", c["t1"], self.describe(c))
        self.numbers = {}
        for c in self.ok("commit", "lookup", "tenant"):
            if self.numbers.setdefault(str(c["body"]["tenantNumber"]), c["tenant"]) != c["tenant"]:
                self.find("leak", c["t1"], f"another tenant has the number of {self.describe(c)}")
        self.holdings = collections.defaultdict(list)  # When a tenant surely held a shared attachment.
        for tenant, policies in self.policy.items():
            for version, policy in enumerate(policies):
                since = self.committed[tenant].times[min(bisect.bisect_left(self.committed[tenant].values, version), len(self.committed[tenant].times)) - 1]
                end = max(self.born[tenant][version + 1], self.lacked[tenant](version + 1)) if version + 1 < len(policies) else NEVER
                for leaf in model.leaves(4):
                    if (leaf, "a", model.SHARED_PORT, model.SHARED_VLAN) in policy and since < end:
                        self.holdings[leaf].append((since, end, tenant))
        for leaf, held in self.holdings.items():
            for one, other in itertools.pairwise(sorted(held)):
                self.counts["moves of an attachment"] += one[2] != other[2]
                one[2] != other[2] and other[0] < one[1] and self.find("shared-attachment", other[0], f"{one[2]} and {other[2]} both held it on {leaf}")

    def rising(self, what, seen, name="stale-read"):
        """(call, value) of something that only rises."""
        floor = Floor((c["t1"], value) for c, value in seen)
        for c, value in seen:
            self.counts["reads of fabric and epochs"] += 1
            value < floor(c["t0"]) and self.find(name, c["t1"], f"{what} was {floor(c['t0'])} before {self.describe(c)}")

    def may_lack(self, c):
        """The fields that an answer need not have, since its controller ran the release before."""
        return NEWER_FIELDS if self.during("earlier", c["t0"], c["t1"], [c["at"]]) else ()

    def reads(self):
        for c, tenant, version in self.snapshots:
            self.counts["reads of tenants"] += c["what"] != "list" or tenant == "hot"
            if version < self.committed[tenant](c["t0"]):
                self.find("lost-commit" if c.get("final") else "stale-read", c["t1"], f"{tenant} had version {self.committed[tenant](c['t0'])} before {self.describe(c)}")
            elif version > self.newest(tenant, c["t1"]):
                early = self.maker.get((tenant, version), {"n": 0})["n"] is None
                self.find("bad-rollback" if early else "wrong-read", c["t1"], f"version {version} of {tenant} can't have existed for {self.describe(c)}")
        digest = functools.cache(lambda tenant, version: model.digest(self.policy[tenant][version]))
        for c in self.ok("tenant", "diff", "plan"):
            b, policies = c["body"], self.policy[c["tenant"]]
            version = b.get("version", b.get("toVersion"))
            if version >= len(policies):
                continue
            if c["what"] == "plan":
                request = self.requests[c["n"]]
                request["bad"] and self.find("wrongly-accepted", c["t1"], self.describe(c))
                wanted = model.digest(*model.difference(policies[version], model.apply(policies[version], request["change"], policies)))
            else:
                wanted = digest(c["tenant"], version) if c["what"] == "tenant" else model.digest(*model.difference(policies[version - 1], policies[version]))
            if b["digest"] != wanted or c.get("old", version) != version:
                self.find("wrong-read", c["t1"], f"that is not what was committed: {self.describe(c)}")
            if b.get("inForceVersion", NEVER) < self.in_force[c["tenant"]](c["t0"]) and "old" not in c:
                self.find("stale-read", c["t1"], f"version {self.in_force[c['tenant']](c['t0'])} was in force before {self.describe(c)}")
        for c in self.calls["tenant"]:
            c["status"] == 404 and "old" in c and self.find("stale-read", c["t1"], self.describe(c))
        last = {}
        for c in self.ok("history", "watch"):
            last = {} if c["body"].get("missedSome") else last
            for v in c["body"].get("versions", c["body"].get("commits")):
                final = self.history.get((v["tenant"], v["version"]), {})
                if {field: final[field] for field in self.may_lack(c) if field in final} | v != final:
                    self.find("wrong-read", c["t1"], f"a {c['what']} showed {v}, and the last history {self.history.get((v['tenant'], v['version']))}")
                if c["what"] == "watch":
                    self.counts["commits watched"] += 1
                    if last.get(v["tenant"], v["version"] - 1) != v["version"] - 1:
                        self.find("watch", c["t1"], f"{v['tenant']} went from {last[v['tenant']]} to {v['version']} after cursor {c['cursor']} at {c['at']}")
                    last[v["tenant"]] = v["version"]
        self.rising("the fabric's revision", [(c, c["body"]["revision"]) for c in self.ok("fabric", "edit")])
        drained = {}
        for c in self.ok("fabric", "edit"):
            value = c["draining"] if c["what"] == "edit" else any(link["draining"] for link in c["body"]["links"] if link["a"]["port"] == model.EDITED_PORT)
            drained.setdefault(c["body"]["revision"], value) == value or self.find("wrong-read", c["t1"], f"one revision, two fabrics: {self.describe(c)}")
        self.rising("the epoch", [(c, c["body"]["epoch"]) for c in self.ok("cluster")])
        for c in self.ok("cluster", "switch"):
            unasked = [alarm for alarm in c["body"].get("alarms", []) if c.get("final") and not Alarm(self, c["at"], alarm).is_true()]
            if c["body"].get("hold") and not self.awaits_switches(c) or c["body"].get("quarantine") or unasked:
                self.find("alarm", c["t1"], f"{c['at']}: " + str({k: c["body"].get(k) for k in ("hold", "quarantine")} | {"alarms": unasked}))

    def awaits_switches(self, c: dict) -> bool:
        """Whether its hold is the one that follows a loss of power, and lasts until every switch has been heard."""
        losses = [s for s in self.during("controller", c["t0"], c["t1"]) if s["do"] == "powerLoss"]
        return c["body"]["hold"]["cause"] == "UNPROVEN_START" and len({name for s in losses for name in s["who"]}) > 1

    @functools.cache
    def slice(self, tenant, version, switch):
        return model.flows(self.policy[tenant][version], switch)

    @functools.cache
    def wish(self, n, switch):
        """The flows that a request may have put there, committed or not."""
        request = self.requests[n]
        back = request["change"].get("rollbackTo")
        return self.slice(request["tenant"], back, switch) if back else model.flows(model.items(request["change"].get("put")), switch)

    def touched(self, tenant, change):
        """The switches that it may change."""
        if tenant in model.FILED:
            return {*model.leaves(4), *model.SPINES}
        named = {key[0] for part in ("put", "delete") for key in model.items(change.get(part))}
        if change.get("replace") or "rollbackTo" in change:
            return named | set(model.ring(tenant, self.run["leaves"]) or ["leaf-1"]) | set(model.SPINES)
        return named

    def unknowns(self):
        unanswered.judge_reads(self, ENOUGH)
        unanswered.judge_commits(self, ENOUGH)

    def connections(self):
        ConnectionJudge(self).check()

    @functools.cache
    def room_for_files(self, switch):
        """The judge doesn't know how many rules a network file takes, so it allows each tenant twice the most that a dump has shown."""
        return 2 * sum(max(sum(flow[0] == "r" for flow in d["flows"].get(number, ())) for d in self.of["dump"] if d["switch"] == switch)
                       for number, tenant in self.numbers.items() if tenant in model.FILED)

    def refusals(self):
        for (tenant, id), c in self.refused.items():
            attempts = [a for a in self.by_id[tenant, id] if a["what"] == "commit" and "w" in a and a["t0"] < c["t1"]]
            if not attempts or len({a["n"] for a in attempts}) > 1:
                continue
            request, reason, message = self.requests[attempts[0]["n"]], c["body"]["reason"], c["body"]["message"]
            change, sent, timeout = request["change"], min(a["t0"] for a in attempts), attempts[0]["timeout"]
            named, base = re.findall(r"(?:leaf|spine)-\d+", message), change.get("baseVersion")
            touched = self.touched(tenant, change)
            if overdue := re.match(r"version (\d+) was not confirmed in time", message):
                unconfirmed = self.maker.get((tenant, int(overdue[1])), {"change": {}})
                window = unconfirmed["change"].get("confirmWithinMs", 0) / 1000
                if window and self.first[unconfirmed["n"]] + window <= c["t1"]:  # It waits for that rollback's switches too.
                    touched |= self.touched(tenant, unconfirmed["change"])
            self.counts["refusals judged"] += 1
            if reason in ("TIMED_OUT", "SWITCH_UNREACHABLE"):
                if c["t1"] < sent + timeout - .05:
                    self.find("timed-out-early", c["t1"], f"first sent at {self.rel(sent)} with {timeout} s: {self.describe(c)}")
                # The deadline that it missed is one of its attempts'. A lookup may learn of that much later.
                windows = [(a["t0"], min(a["t0"] + timeout, c["t1"])) for a in attempts if a["t0"] + timeout - .05 <= c["t1"]]
                longest = lambda t0, t1, switches: max([0] + [len(list(run)) / 10 for calm, run in itertools.groupby(x for _, x in self.calm(t0, t1, switches)) if calm])
                if windows and all(longest(*window, touched) >= ENOUGH and not self.during("lag", *window) for window in windows) \
                        and not any(self.during("asleep", *window, [a["at"]]) for a in attempts for window in windows if not a["status"]):
                    others = self.during("mute frozen off boot", sent, c["t1"], set(named) - touched)
                    self.find("waited-for-unchanged" if others else "wrong-refusal", c["t1"], f"it changes {sorted(touched)}, and was first sent at {self.rel(sent)}: {self.describe(c)}")
                elif reason == "SWITCH_UNREACHABLE" and not self.during("mute frozen off boot detour lag", sent - 5, c["t1"], named + ["client"]) and timeout >= 2:
                    self.find("wrong-reason", c["t1"], f"that switch and its agent had no fault: {self.describe(c)}")
                elif timeout >= 1 and self.during("overload", sent, c["t1"]) and not self.during("controller mute frozen off boot lag", sent - 5, c["t1"]):
                    self.find("overload", c["t1"], f"it was let in with {timeout} s: {self.describe(c)}")
            elif reason == "CONFLICT" and "baseVersion" in message:
                if base is None or self.committed[tenant](sent) >= base and self.lacked[tenant](base + 1) > c["t1"]:
                    self.find("base-version", c["t1"], f"{tenant} was at version {base} before and after {self.describe(c)}")
            elif reason == "TABLE_FULL" and named and ("in time" not in message or timeout > ENOUGH) and not self.during("mute frozen off boot overload", sent - 15, c["t1"]):
                use = {t: set().union(*(self.slice(t, v, named[0]) for v in range(self.in_force[t](sent), self.newest(t, c["t1"]) + 1))) for t in self.policy}
                for a in self.calls["commit"]:
                    if sent - 11 < a["t0"] < c["t1"] and (a["t1"] > sent or a["status"] in (0, 503)):
                        use.setdefault(a["tenant"], set()).update(self.wish(a["n"], named[0]))
                most = sum(flow[0] == "r" for flows in use.values() for flow in flows) + self.room_for_files(named[0])
                self.counts["TABLE_FULL judged"] += 1
                most <= model.CAPACITY and self.find("wrong-reason", c["t1"], f"{most} rules at most were wanted there: {self.describe(c)}")
            elif reason == "INVALID" and "drain" in message and self.during("drain", sent, c["t1"], named):
                self.counts["refusals for a drain"] += 1
            elif (reason == "INVALID" and not request["bad"] or reason == "QUOTA" or reason == "CONFLICT" and f"vlan {model.SHARED_VLAN}" not in message
                  or reason == "CANCELLED" and "key" not in attempts[0] and tenant != "p1" and not any(a["what"] == "cancel" for a in self.by_id[tenant, id])):
                self.find("wrong-reason", c["t1"], self.describe(c))

    def deadlines(self):
        def deadline(a):  # A controller that was paused, or a client that lagged, can't be blamed for starting the time late.
            return max([a["w"]] + [s["t1"] for s in self.during("asleep lag", a["w"], a["w"] + 1, [a["at"], "client"])]) + a["timeout"]
        for (tenant, id), (version, n) in self.won.items():
            after = self.lacked[tenant](version)
            attempts = [a for a in self.by_id[tenant, id] if a.get("n") == n and "w" in a] if n else []
            late = after - max(map(deadline, attempts), default=NEVER)
            self.counts["ms at most from a deadline to its commit"] = max(self.counts["ms at most from a deadline to its commit"], int(max(0, late) * 1000))
            if late > SLACK:
                self.find("committed-late", after, f"version {version} was not there at {self.rel(after)}, {late:.1f} s after the last "
                          f"deadline ({attempts[-1]['timeout']} s) of {self.describe(attempts[-1])}")
            window = self.maker[tenant, version]["change"].get("confirmWithinMs", 0) / 1000
            if window:
                floor = self.committed[tenant]
                due = floor.times[bisect.bisect_left(floor.values, version) - 1] + window
                end = self.lacked[tenant](version + 1)
                if end > due + ENOUGH and not self.during("controller overload mute frozen off boot", due - 3, end):
                    self.find("bad-rollback", end, f"version {version} of {tenant} was still there {end - due:.1f} s after its window")
        for a in self.calls["commit"]:
            if "w" in a and a["t1"] > a["w"] + a["timeout"] + 2 * SLACK and not self.during("asleep lag", a["w"], a["t1"], [a["at"], "client"]):
                self.find("answered-late", a["t1"], f"its time-out was {a['timeout']} s: {self.describe(a)}")

    def tokens(self):
        asked, revoked = {}, {}
        for c in self.calls["revoke"]:
            asked.setdefault(c["name"], c["t0"])
            c["status"] in (200, 404) and revoked.setdefault(c["name"], c["t1"])
        for c in (c for calls in self.calls.values() for c in calls if "key" in c and c["what"] != "intrusion"):
            late = c["t0"] > revoked.get(c["key"], NEVER)
            self.counts["calls with a revoked token"] += late
            if late and c["status"] not in (0, 401, 503) or c["status"] == 401 and c["t1"] < asked.get(c["key"], NEVER) or c["what"] == "trespass" and c["status"] == 200:
                self.find("token", c["t1"], f"{c['key']} was revoked at {self.rel(revoked.get(c['key'], NEVER))}: {self.describe(c)}")
            version, n = self.won.get((c.get("tenant"), c.get("id")), (0, 0))
            if c["what"] == "commit" and c["n"] == n and self.lacked[c["tenant"]](version) > revoked.get(c["key"], NEVER):
                self.find("token", c["t1"], f"version {version} was committed after {c['key']} was revoked: {self.describe(c)}")

    @functools.cached_property
    def rebuilds(self):
        """switch: [(switched off, 5 s after it was started with a working cluster in reach, the end of any doubt)]"""
        found = collections.defaultdict(list)
        for s in self.spans["off"]:
            calm = [t for t, is_calm in self.calm(s["t1"], s["t1"] + 300, s["who"], "mute frozen off") if is_calm]
            found[s["who"][0]].append((s["t0"], calm[REBUILD * 10], calm[(REBUILD + 20) * 10]))
        return found

    def packets(self):
        forward = functools.cache(lambda tenant, version, *entry: model.forward(self.policy[tenant][version], *entry))
        streams, sent = model.streams(self.run["leaves"]), collections.defaultdict(list)
        for stream, *probe in self.probes:
            sent[stream].append(probe)
            self.counts["probes arrived"] += len(probe) > 1
        self.counts["probes"] = len(self.probes)
        for stream, probes in sent.items():
            entry, tenants = streams[stream][:3], streams[stream][3]
            for t, *arrivals in probes:
                for at, out in arrivals:
                    owner = bytes.fromhex(out[3].replace(":", ""))[1]
                    owner = model.NAMES[owner] if owner < len(model.NAMES) else None
                    holders = {h for since, end, h in self.holdings[out[0]] if since < at - SLACK and at < end} if out[1] == model.SHARED_PORT else set()
                    if owner not in tenants or holders - {owner} and not self.during("frozen", t, at, [out[0]]):
                        self.find("leak", t, f"a probe into {entry} came out as {out}")
                len(arrivals) > 1 and self.find("mix", t, f"a probe into {entry} came out twice: {arrivals}")
            for tenant in tenants:
                self.follow(tenant, entry, probes, lambda version: forward(tenant, version, *entry))

    def follow(self, tenant, entry, probes, forward):
        """One port's probes are stamped in the order in which they were sent, so their versions may only rise."""
        mine, low, lost, passed = model.mac(tenant, 0)[:6], 0, [], 0
        for t, *arrivals in probes:
            floor = self.in_force_at(tenant, entry[0])(t)
            if not arrivals or not arrivals[0][1][3].startswith(mine):
                lost.append((t, max(low, floor), passed))
                continue
            passed, (at, out) = t, arrivals[0]
            top = self.newest(tenant, at)
            fits = [v for v in range(max(low, floor), top + 1) if forward(v)[1] == out]
            if not fits:
                any_, request = [v for v in range(len(self.policy[tenant])) if forward(v)[1] == out], self.requests.get(int(out[3][6:].replace(":", ""), 16))
                name = ("refused-took-effect" if request and self.won.get((tenant, request["id"]), (0, 0))[1] != request["n"] else "mix" if not any_ else
                        "packet-order" if any(floor <= v < low for v in any_) else "stale-packet" if any_[0] < floor else "early-packet")
                if self.tampered(entry[0], t, at, forward(min(max(low, floor), top))[0]):
                    self.counts["probes excused by tampering"] += 1
                else:
                    self.find(name, t, f"{tenant}'s probe into {entry} came out as {out}, as in versions {any_[-5:]}; {floor} was in force, and {low} had been seen there")
                continue
            has_one_path = lost and all(forward(v)[0] == forward(low)[0] for v in range(low, fits[-1] + 1))
            low = fits[0]
            for before, least, since in lost:
                self.loss(tenant, entry, before, since, least, fits[-1], forward, at if has_one_path else NEVER)
            lost = []
        for before, least, since in lost:
            self.loss(tenant, entry, before, since, least, NEVER, forward, NEVER)

    def tampered(self, leaf: str, t0: float, t1: float, switches: Iterable[str]) -> bool:
        """Whether one of those switches may lack the rules for what enters at that leaf."""
        return self.mending("damage", t0, t1, [switch for switch in switches if model.tampered_entry(switch) == leaf])

    def held_until(self, switches, t, end):
        """Until when frozen switches, of those or of all, may have held a packet that was sent at `t`."""
        while later := [s["t1"] + 1 for s in self.during("frozen", t, end, switches) if s["t1"] + 1 > end]:
            end = max(later)
        return end

    def loss(self, tenant, entry, t, since, least, most, forward, overtaken):
        """The last probe of this stream that had arrived was sent at `since`. A later one on its very path arrived at `overtaken`."""
        if least >= len(self.policy[tenant]) or not forward(least)[1]:
            return
        ways = [forward(v) for v in range(least, max(least, min(most, self.newest(tenant, self.held_until([entry[0]], t, t + 1)))) + 1)]
        if not all(out for _, out in ways):
            return  # A version that it may have had drops it.
        switches, links = {s for path, _ in ways for s in path}, {" ".join(sorted(pair)) for path, _ in ways for pair in itertools.pairwise(path)}
        end, ovs = min(overtaken, self.held_until(switches, t, t + 1)), self.run["dataplane"] == "ovs"
        reboots = [(switch, *r) for switch in switches for r in self.rebuilds[switch] if r[0] <= end and t <= r[2]]
        stalls = self.during("frozen", t, end, switches)
        # Open vSwitch's dummy ports overflow while it is frozen, and its links take up to 8 s to be dialled again.
        redial = 8 if ovs and links else 0
        was_deaf = redial and self.during("frozen", t - redial, end, switches)
        if any(t <= r[2] + redial and (was_deaf or not self.served([r], t - .5 - redial)) for r in reboots) \
                or links and any(since < off and t <= due and self.cut_off(switch, off) for switch, off, due, _ in reboots):
            self.counts["probes excused by a reboot"] += 1
        elif self.during("link", t - redial, end, links):
            self.counts["probes excused by a cut link"] += 1
        elif ovs and self.during("frozen", t - 1, end, switches):
            self.counts["probes excused by a frozen Open vSwitch"] += 1
        elif self.tampered(entry[0], t, end, switches):
            self.counts["probes excused by tampering"] += 1
        elif self.mending("evicted", t, end, [entry[0]]) or links and self.mending("shut", t, end, switches):
            self.counts["probes excused by an eviction"] += 1
        elif links and self.absences.is_isolated(switches, t, end) or self.absences.is_isolated([entry[0]], t, end) or self.during("overdue", t - 1, end, switches):
            self.counts["probes excused by an isolation"] += 1
        elif any(self.unanswered(link, t, end) for link in links):
            self.counts["probes excused by a link that could not answer"] += 1
        elif any(self.absences.awaits_agent(link, t, end) for link in links):
            self.find("link-awaits-agent", t, f"{tenant}'s probe into {entry}, by way of {sorted(switches)}")
        elif stalls and (not reboots or self.served(reboots, t)):
            what = "; ".join(f"{s['who'][0]} ({s['do']}) from {self.rel(s['t0'])} for {s['t1'] - s['t0']:.1f} s" for s in stalls)
            self.find("dropped-after-stall", t, f"{tenant}'s probe into {entry}, whose way was held up by {what}")
        elif reboots and not self.served(reboots, t):
            self.find("dropped-after-reboot", t, f"{tenant}'s probe into {entry}, {t - reboots[-1][2] + REBUILD:.1f} s after {reboots[-1][0]} was started with a cluster in reach")
        else:
            self.find("dropped", t, f"{tenant}'s probe into {entry}, under versions {least} to {least + len(ways) - 1}, by way of {sorted(switches)}")

    def unanswered(self, link, t, end):
        """Whether one end of the link has rebooted, and the other, or its agent, has stood still since before that was whole.

        By the fault model a link stays cut until it has answered, which takes a running agent at each end that closed it."""
        return any(off <= end and t <= s["t1"] + 1 for near, far in itertools.permutations(link.split()) for off, due, _ in self.rebuilds[near]
                   for s in self.during("frozen mute", off, min(due, self.first_whole(near, off)), [far]) if s["do"] not in ("cutControl", "slowControl"))

    @functools.cache
    def cut_off(self, switch, off):
        """Whether an eviction closed its links before it was whole again. They open only afterwards, which no dump shows."""
        return any(c["body"]["id"] == switch and c["body"]["evicted"] and c["body"]["distrusted"] and off < c["t0"] and c["t1"] < self.first_whole(switch, off)
                   for c in self.ok("switch")) and bool(self.during("evicted", off, self.first_whole(switch, off), [switch]))

    def served(self, reboots, t):
        """Whether each of those rebooted switches had been seen whole by then."""
        return all(self.first_whole(switch, off) < t for switch, off, _, _ in reboots)

    @functools.cache
    def first_whole(self, switch, off):
        started = next(s["t1"] for s in self.spans["off"] if s["t0"] == off)
        return min([NEVER] + [d["t1"] for d in self.whole if d["switch"] == switch and not d["lacks"] and started < d["t0"]])

    @functools.cached_property
    def whole(self):
        """Marks each dump with what it lacks of every version that can have been the committed one."""
        for d in self.of["dump"]:
            d["lacks"] = {}
            for number, tenant in self.numbers.items():
                held, top = set(d["flows"].get(number, ())), self.newest(tenant, d["t1"])
                versions = range(min(top, self.committed[tenant](d["t0"])), top + 1)
                if not any(self.slice(tenant, v, d["switch"]) <= held for v in versions):
                    d["lacks"][tenant] = (versions[0], sorted(self.slice(tenant, versions[0], d["switch"]) - held)[:2])
        return self.of["dump"]

    def may_lag(self, d: dict) -> bool:
        """An isolated switch may lack anything. An edge may hold an older version that is still in force there, if only its own packets can tell."""
        def lags_unnoticed(tenant: str) -> bool:
            held = {flow for number, flows in d["flows"].items() if self.numbers.get(number) == tenant for flow in flows}
            policies, top = self.policy[tenant], self.newest(tenant, d["t1"])
            older = range(max(1, self.in_force_at(tenant, d["switch"])(d["t0"])), top + 1)
            return (any((own := self.slice(tenant, v, d["switch"])) and own <= held for v in older)
                    and any(model.met_from_outside(policies[v], d["switch"]) <= held for v in range(d["lacks"][tenant][0], top + 1)))
        if self.absences.is_isolated([d["switch"]], d["t0"], d["t1"]):
            return True
        lags = d["switch"] not in model.SPINES and all(map(lags_unnoticed, d["lacks"]))
        self.counts["dumps of an edge that lagged"] += lags
        return lags

    def tables(self):
        last, counted = {}, {}
        strays = collections.defaultdict(list)
        for n, t in self.first.items():
            request = self.requests[n]
            self.won.get((request["tenant"], request["id"]), (0, 0))[1] == n or strays[request["tenant"]].append((t, n))

        @functools.cache
        def lives(tenant, switch):
            """flow: the last version that has it; and when a request that never committed first asked for it."""
            asked = {flow: t for t, n in sorted(strays[tenant], reverse=True) for flow in self.wish(n, switch)}
            return {flow: v for v in range(len(self.policy[tenant])) for flow in self.slice(tenant, v, switch)}, asked
        for d in sorted(self.whole, key=lambda d: d["t0"]):
            switch, t0, t1 = d["switch"], d["t0"], d["t1"]
            self.counts["dumps"] += 1
            reboots = [(switch, *r) for r in self.rebuilds[switch] if r[0] <= t1 and t0 <= r[2]]
            if d["lacks"] and not self.may_lag(d) and not self.mending("damage", t0, t1, [switch]) and not any(t0 <= r[2] and not self.served([r], t0) for r in reboots):
                self.find("flow-missing" if self.served(reboots, t0) else "rebuilt-late", t0, f"{switch} lacked, by tenant, (version, flows): {str(d['lacks'])[:300]}")
            d["rules"] > model.CAPACITY and self.find("overflow", t0, f"{switch} held {d['rules']} rules")
            for number, flows in d["flows"].items():
                tenant = self.numbers.get(number)
                if tenant in model.FILED:
                    continue
                flows = sorted(flow for flow in flows if flow[0] != "t")
                if d.get("final") and (not tenant or not flows or flows != sorted(self.slice(tenant, self.newest(tenant, t0), switch))):
                    self.find("tables-not-exact", t0, f"{switch} has {len(flows)} flows of {tenant or number}: {flows[:3]}")
                if tenant and not tenant.startswith("window") and (version := self.collected[tenant](t0)):
                    until, asked = lives(tenant, switch)
                    if old := [flow for flow in flows if until.get(flow, 0) < version and asked.get(flow, NEVER) > t1]:
                        self.find("not-collected", t0, f"{switch} still had {old[:2]} of {tenant}'s version {until.get(old[0])}, after {version} was COLLECTED")
                if tenant == "still":
                    before, packets = counted.get(switch, (t0, 0)), d["packets"].get(number, 0)
                    if packets < before[1] and not self.during("off damage", before[0], t1, [switch]):
                        self.find("rewritten", t0, f"the counters of an unchanged tenant on {switch} fell from {before[1]} to {packets}")
                    counted[switch] = t0, packets
        for switch, reboots in self.rebuilds.items():
            for off, due, _ in reboots:
                empty = max([d["t0"] for d in self.of["dump"] if d["switch"] == switch and off < d["t0"] < due + 20 and not self.served([(switch, off, 0, 0)], d["t0"]) and d["lacks"]] + [0])
                self.counts["reboots"] += 1
                self.counts["ms at least for the slowest rebuild"] = max(self.counts["ms at least for the slowest rebuild"], int(max(0, empty - due + REBUILD) * 1000))

    def epochs(self):
        highest = collections.Counter()
        for e in self.of["witness"]:
            switch = e["switch"]
            self.counts["stale orders rejected"] += e["did"] == "rejected"
            if e["did"] in ("epoch", "accepted", "serving"):
                epoch = e["numbers"][e["did"] == "serving"]
                self.counts["writes accepted"] += e["did"] == "accepted"
                forgot = e["did"] != "accepted" and any(f["switch"] == switch and f["t0"] < e["t0"] for f in self.of["forgets"])
                if epoch < highest[switch] and not forgot:
                    self.find("old-epoch", e["t0"], f"{switch} had accepted epoch {highest[switch]}, and then logged {e['did']} {e['numbers']}")
                highest[switch] = max(highest[switch], epoch)
        for switch in highest:
            self.rising(f"the epoch of {switch}", [(c, c["body"]["epoch"]) for c in self.ok("switch") if c["body"]["id"] == switch and c["body"]["reachable"]], "switch-epoch-fell")

    def commands(self):
        for a in self.of["apply"]:
            version, _ = self.won.get((a["tenant"], a["id"]), (None, None))
            self.counts[f"files applied, exit {a['exit']}"] += 1
            told = [int(v) for v in re.findall(r'"version": ?(\d+)', a["said"])]
            if a["exit"] == 0 and (not version or set(told) - {version}) or a["exit"] in (1, 2, 3) and version or a["exit"] == 2:
                self.find("exit-code", a["t1"], f"the history has version {version} for {a}")
        for r in self.of["race"]:
            self.counts[f"calls raced, exit {r['exit']}"] += bool(r["hit"])
            if len(set(r.get("outcomes", []))) > 1:
                self.find("undone", r["t1"], f"attempts of `{r['command']}` under one id had the outcomes {r['outcomes']}")
            if r["between"] is not None and r["exit"] != 4 and (r["between"] == r["value"]) != (r["exit"] == 0) or r["exit"] in (1, 3) and r["after"] == r["value"]:
                self.find("exit-code", r["t1"], f"`{r['command']}` exited with {r['exit']}, and {'took no' if r['exit'] == 0 else 'took'} effect: {r['said']}")
            if r["reversed"] and r["after"] == r["value"]:
                self.find("undone", r["t1"], f"`{r['command']}` succeeded, a later call reversed it, and then {r['hit']} made it again")

    def members(self):
        for c in self.ok("cluster"):
            voters = sorted(member["name"] for member in c["body"]["controllers"] if member["voter"])
            if c.get("final") and voters != self.run["founders"]:
                self.find("members", c["t1"], f"at the end {c['at']} has the voters {voters}")
        for r in self.of["replacement"]:
            self.counts["voters replaced by a spare"] += 1
            # Another fault may have had it down already.
            began = min([r["t0"]] + [s["t0"] for s in self.during("controller", r["t0"] - 1, r["t0"], [r["name"]]) if s["do"] != "spare-replaces"])
            if r["voters"] != sorted({*self.run["founders"], "c4"} - {r["name"]}) or r["t1"] < began + r["after"] - .5:
                self.find("members", r["t1"], f"{r['name']} went down at {self.rel(began)}, was to be replaced after {r['after']} s, and the voters became {r['voters']}")

    def intruders(self):
        for knock in self.of["knock"]:
            self.counts["knocks with a revoked certificate" if knock["revoked"] else "knocks answered before the revocation"] += knock["revoked"] or bool(knock["answered"])
            if knock["revoked"] and knock["answered"]:
                self.find("member-certificate" if knock["holder"] == "c2" else "certificate", knock["t0"], f"{knock['at']} answered {knock['answered']} of {knock['holder']}'s revoked certificate")
        for c in self.ok("intrusion"):
            self.find("certificate", c["t1"], "a token that the holder of a revoked certificate proposed is an admin's")

    def zeros(self):
        """A packet of IP protocol 0 may be dropped. One that arrives must have been marked like any other."""
        streams = model.streams(self.run["leaves"])
        ways = functools.cache(lambda stream: {model.forward(policy, *streams[stream][:3])[1] for t in streams[stream][3] for policy in self.policy[t]})
        for probe in self.of["zero"]:
            self.counts["probes of protocol 0"] += 1
            for at, out in probe["arrivals"]:
                if out not in ways(probe["stream"]) and not self.mending("damage", probe["t0"], at, None):
                    self.find("protocol-zero", at, f"a probe into {streams[probe['stream']][:3]} came out as {out}, as in no version")


def report(judge, show):
    """Prints the evidence and the findings, with the faults that were going on. Returns the findings' names."""
    faults = {(s["t0"], s["do"]): s for kind, spans in judge.spans.items() if kind not in ("lag", "unplugged", "boot", "asleep", "detour", "clock", "earlier") for s in spans}
    print(f"\nSeed {judge.run['seed']} on {judge.run['dataplane']}: {len(faults)} faults; " + "; ".join(f"{n:,} {what}" for what, n in sorted(judge.counts.items())))
    for name, found in sorted(judge.found.items(), key=lambda item: list(FINDINGS).index(item[0])):
        found.sort()
        bursts = [now for before, now in zip([(-NEVER,)] + found, found) if now[0] - before[0] > 1]
        print(f"\n{name} ({FINDINGS[name]}): {len(found):,}, in {len(bursts)} bursts")
        for t, text in bursts[:show]:
            near = [f"{s['do']} {'+'.join(s['who'])} {judge.rel(s['t0'])}-{judge.rel(s['t1'])}" for _, s in sorted(faults.items()) if s["t0"] - 1 < t + judge.run["t0"] < s["t1"] + 7]
            print(f"  {t:8.3f}  {text}\n            faults: {'; '.join(near) or 'none'}")
    return set(judge.found)
