"""Shows that the judge can fail: each forgery changes one thing in a record, and must add the finding that it is named for."""

import multiprocessing

from . import false_alarms, model
from .connection_judge import ConnectionJudge


def calls(j, what, test=lambda c: True):
    found = [c for c in j.ok(what) if test(c)]
    return found[len(found) // 2]


def probe(j, tenant="hot"):
    """A probe that arrived at once, far from any fault of a switch, after the tenant's 20th version."""
    streams = model.streams(j.run["leaves"])
    return next(p for p in j.probes if len(p) == 3 and streams[p[0]][3] == [tenant] and p[2][0] - p[1] < .1 and j.in_force[tenant](p[1]) > 20
                and not j.absences.is_isolated(list(j.absences.rightful), p[1] - 3, p[1] + 3)
                and not j.during("frozen off boot link damage evicted shut", p[1] - 12, p[1] + 3) and not any(r[0] < p[1] < r[1] + 9 for rs in j.rebuilds.values() for r in rs))


def arrive(p, field, value):
    p[2] = p[2][0], p[2][1][:field] + (value,) + p[2][1][field + 1:]


def mix(j):
    """It comes out with a DSCP that no version gives it."""
    p = probe(j)
    true = {model.forward(policy, *model.streams(j.run["leaves"])[p[0]][:3])[1] for policy in j.policy["hot"]}
    arrive(p, 4, next(dscp for dscp in (p[2][1][4] ^ 9, *range(64)) if p[2][1][:4] + (dscp,) not in true))


def as_under(j, version):
    p = probe(j)
    p[2] = p[2][0], model.forward(j.policy["hot"][version], *model.streams(j.run["leaves"])[p[0]][:3])[1]


def dump(j, test=lambda d: True):
    return next(d for d in reversed(j.of["dump"]) if d["switch"] == "spine-1" and test(d))


def number(j, tenant):
    return next(n for n, t in j.numbers.items() if t == tenant)


def lose_the_last(j):
    next(c for c in j.ok("history") if c.get("final") and c["tenant"] == "hot")["body"]["versions"].pop(0)


def swap(j):
    versions = next(c for c in j.ok("history") if c.get("final") and c["tenant"] == "hot")["body"]["versions"]
    versions[0]["version"], versions[40]["version"] = versions[40]["version"], versions[0]["version"]


def refuse(j, reason, message):
    """The last commit of `still` was made when all was well."""
    c = next(c for c in j.calls["commit"] if c.get("last") and c["tenant"] == "still")
    c.update(status=422, body={"reason": reason, "message": message, "requestId": c["id"]}, t1=c["t0"] + c["timeout"])


def turn_away(j, beside_a_fault=False):
    """As `refuse`, with a 503."""
    c = next(c for c in j.calls["commit"] if c.get("last") and c["tenant"] == "still")
    c.update(status=503, body={"reason": "UNKNOWN"}, t1=c["t0"] + c["timeout"])
    if beside_a_fault:
        j.record[0].append({"k": "span", "kind": "controller", "do": "forged", "who": ["c2" if c["at"] == "c1" else "c1"], "t0": c["t0"], "t1": c["t1"]})


def last_reply(j):
    """The arrival of a reply to another endpoint that was sent at once, when the faults and the commits were over."""
    sent, end = {e["number"]: e for e in j.of["sent"]}, min(d["t0"] for d in j.of["dump"] if d.get("final")) - 1
    return next(e for e in reversed(j.of["arrived"]) if e["t0"] < end and (asked := sent[e["number"]]["answers"]) and e["t0"] < sent[asked]["t0"] + .2
                and sent[asked]["entry"] != sent[e["number"]]["entry"])


def isolate(j, fault, switch=None, cause="DARK"):
    """One look at the switches, well into that fault, finds its switch isolated, though it and the spines are whole."""
    for span in (s for s in j.spans["mute"] if s["do"].startswith(fault)):
        name = switch or span["who"][0]
        for poll in (p for p in j.of["isolations"] if span["t0"] + 13 < p["t0"] < span["t1"]):
            when = poll["t0"] - 10, poll["t1"]
            if not any(j.absences.seems_dead(each, *when) for each in (name, *model.SPINES)) and not j.during("link", *when):
                return poll["switches"].update({name: {"cause": cause, "since": "forged"}})
    raise StopIteration


def overstay(j):
    """The last switch that was isolated never returns."""
    stay = sorted(j.absences.stays, key=lambda stay: stay.seen)[-1]
    shown = next(p["switches"][stay.switch] for p in j.of["isolations"] if p["t1"] == stay.seen)
    last = j.of["isolations"][-1]
    j.record[0].append(last | {"t0": last["t0"] + 90, "t1": last["t1"] + 90})
    for poll in (p for p in (*j.of["isolations"], j.record[0][-1]) if p["t1"] >= stay.seen):
        poll["switches"][stay.switch] = shown


def beside(j, fault):
    """An answer that had to pass a switch with that fault."""
    return next(c for c in j.absences.judged if any(s["do"].startswith(fault) for s in j.during("mute off", c["t0"], c["t0"], [c["beside"]])))


def deny_the_lag(j):
    """The answer excepts no edge, though probes that entered at the mute one got the older version afterwards."""
    beside(j, "long-mute")["body"].update(pendingSwitches=[])


def escape(j):
    c = next(c for c in j.ok("commit") if c["body"].get("isolatedSwitches"))
    streams, leaf = model.streams(j.run["leaves"]), c["body"]["isolatedSwitches"][0]
    before = next(p for p in reversed(j.probes) if p[1] < c["t0"] and len(p) == 3 and streams[p[0]][0] == leaf and streams[p[0]][3] == ["absent"])
    (p := next(p for p in j.probes if p[1] > c["t1"] and p[0] == before[0])).append((p[1], before[2][1]))


def is_otherwise_well(j, t, isolated):
    """Nothing but that switch has been in any trouble that could cost a packet."""
    others = {*model.leaves(4), *model.SPINES} - {isolated}
    return not (j.during("frozen off boot damage evicted shut overdue", t - 15, t + 3, others) or j.during("link", t - 15, t + 3) or j.absences.is_isolated(others, t - 3, t + 3)
                or any(off < t + 3 and t < due + 9 for other in others for off, due, _ in j.rebuilds[other]))


def drop_beside_isolation(j):
    """A probe is lost while a switch that none of its tenant's versions sends it through is isolated."""
    streams = model.streams(j.run["leaves"])
    for stay in j.absences.stays:
        for p in (p for p in j.probes if stay.seen < p[1] < stay.last_seen and len(p) == 3 and streams[p[0]][3] == ["still"] and p[2][0] - p[1] < .1):
            if is_otherwise_well(j, p[1], stay.switch) and not any(stay.switch in model.forward(policy, *streams[p[0]][:3])[0] for policy in j.policy["still"]):
                return p.pop()
    raise StopIteration


def drop_on_the_underlay(j, cause, switches, moments):
    """A request between two leaves is lost at one of the moments of such an isolation. Only an isolated leaf's own may be, and only until its return."""
    hosts = ConnectionJudge(j)
    for stay in (stay for stay in j.absences.stays if stay.cause in cause and stay.switch in switches):
        t0, t1 = moments(stay)
        for seen in (e for e in j.of["arrived"] if t0 < e["t0"] < t1 and is_otherwise_well(j, e["t0"], stay.switch)):
            sent, t = hosts.sent[seen["number"]], seen["t0"]
            edges, versions = {sent["entry"].switch, seen["switch"]}, hosts.versions(sent, t + 2)
            is_its_own = stay.switch in edges
            if len(edges) == 2 and is_its_own == (t0 > stay.over) and t0 < sent["t0"] and not j.during("frozen overdue", t - 10, t + 3) \
                    and not (is_its_own and hosts.rebooted(edges, t - 1, t + 2)) \
                    and all(hosts.meaning(sent["tenant"], v).takes_underlay() and hosts.outcome(sent, v, False) for v in versions):
                return seen.update(k="forged")
    raise StopIteration


def lag_noticeably(j):
    """At the end, a leaf lacks the rule for the packets that the spines send there."""
    d = next(d for d in j.of["dump"] if d["switch"] == "leaf-2" and d.get("final"))
    d["flows"][number(j, "absent")] = [flow for flow in d["flows"][number(j, "absent")] if model.dst("leaf-1") not in flow]


def lose_an_edit(j):
    """A machine whose packets arrived had been removed by its edit, as if that had been lost."""
    tenants = {e["number"]: e["tenant"] for e in j.of["sent"]}
    mac = next(e["mac"] for e in j.of["arrived"] if tenants.get(e["number"]) == model.EDITED)
    for endpoints in (r["change"]["edit"]["endpoints"] for r in j.requests.values() if "edit" in r["change"]):
        endpoints.update({name: None for name, endpoint in endpoints.items() if endpoint and endpoint["mac"] == mac})


# A name is that of the finding, and after a colon says which of several forgeries it is.
FORGERIES = {
    "needless-isolation: a mute edge": lambda j: isolate(j, "long-mute"),
    "needless-isolation: no commit asked": lambda j: isolate(j, "long-mute", cause="COMMIT"),
    "needless-isolation: both hubs gone": lambda j: isolate(j, ("killHubs", "pauseHubs"), "leaf-1"),
    "stayed-isolated": overstay,
    "waited-for-absent: mute": lambda j: (c := beside(j, "long-mute")).update(t1=c["t0"] + c["timeout"]),
    "waited-for-absent: dark": lambda j: beside(j, "dark").update(status=503, body={}),
    "waited-for-absent: planned": lambda j: beside(j, "planned").update(status=503, body={}),
    "stale-packet: in force elsewhere": deny_the_lag,
    "not-isolated": escape,
    "dropped: beside an isolation": drop_beside_isolation,
    "dropped-connection: as a spine leaves": lambda j: drop_on_the_underlay(j, ("OPERATOR",), model.SPINES, lambda stay: (stay.seen, stay.last_seen)),
    "dropped-connection: beside an isolated leaf": lambda j: drop_on_the_underlay(j, ("OPERATOR", "DARK", "COMMIT"), model.leaves(4), lambda stay: (stay.seen, stay.last_seen)),
    "dropped-connection: after a leaf's return": lambda j: drop_on_the_underlay(j, ("OPERATOR", "COMMIT"), model.leaves(4), lambda stay: (stay.over + 1.1, stay.over + 3)),
    "network-file: an edit is lost": lose_an_edit,
    "flow-missing: at an edge": lag_noticeably,
    "network-file": lambda j: last_reply(j).update(vlan=1999),
    "dropped-connection": lambda j: last_reply(j).update(k="forged"),
    "mix": mix,
    "leak": lambda j: arrive(probe(j), 3, model.mac("warm", 2)),
    "stale-packet": lambda j: as_under(j, 1),
    "refused-took-effect": lambda j: arrive(probe(j), 3, model.mac("hot", next(c["n"] for (t, _), c in j.refused.items() if t == "hot" and "n" in c))),
    "dropped": lambda j: probe(j).pop(),
    "flow-missing": lambda j: dump(j, lambda d: d.get("final"))["flows"][number(j, "still")].clear(),
    "tables-not-exact": lambda j: dump(j, lambda d: d.get("final"))["flows"].update({"77777": ["t 3"]}),
    "not-collected": lambda j: dump(j)["flows"][number(j, "hot")].append("m 1 100 " + model.mac("hot", 1)),
    "rewritten": lambda j: dump(j)["packets"].update({number(j, "still"): -1}),
    "old-epoch": lambda j: next(e for e in reversed(j.of["witness"]) if e["did"] == "accepted")["numbers"].insert(0, 1),
    "lost-commit": lose_the_last,
    "version-order": swap,
    "two-outcomes": lambda j: calls(j, "lookup", lambda c: c["body"]["version"] > 1)["body"].update(version=1),
    "taken-back": lambda j: calls(j, "lookup", lambda c: c.get("final") and any(
        a["body"].get("state") == "IN_FORCE" for a in j.by_id[c["tenant"], c["id"]][:-1]))["body"].update(state="COMMITTED"),
    "reused-id": lambda j: calls(j, "commit").update(n=1),
    "stale-read": lambda j: calls(j, "tenant", lambda c: c["tenant"] == "hot" and "old" not in c)["body"].update(version=1),
    "wrong-read": lambda j: calls(j, "tenant")["body"].update(digest="0"),
    "watch": lambda j: calls(j, "watch", lambda c: len(c["body"]["commits"]) > 3 and c["body"]["commits"][0]["tenant"] == "hot")["body"]["commits"].pop(0),
    "token": lambda j: next(c for c in reversed(j.calls["tenant"]) if "key" in c and c["status"] == 401).update(status=404, old=1),
    "wrong-refusal": lambda j: refuse(j, "TIMED_OUT", ""),
    "needless-503": turn_away,
    "no-outcome": lambda j: turn_away(j, beside_a_fault=True),
    "wrong-reason": lambda j: refuse(j, "INVALID", ""),
    "committed-late": lambda j: [c.update(w=c["w"] - 60) for c in j.calls["commit"] if c.get("last")],
    "undone": lambda j: (r := next(r for r in j.of["race"] if r["reversed"] and r["after"] != r["value"])).update(after=r["value"]),
    "exit-code": lambda j: next(a for a in j.of["apply"] if a["exit"] == 0).update(exit=3),
    "members": lambda j: calls(j, "cluster", lambda c: c.get("final"))["body"]["controllers"].pop(),
    "members: replaced early": lambda j: (r := j.of["replacement"][0]).update(t1=r["t0"] + 1),
    "members: another is replaced": lambda j: (r := j.of["replacement"][0]).update(voters=sorted([r["name"], *r["voters"][1:]])),
    "certificate": lambda j: next(k for k in j.of["knock"] if k["revoked"] and not k["answered"] and k["holder"] == "c9").update(answered=["RollCall"]),
    "member-certificate": lambda j: next(k for k in j.of["knock"] if k["revoked"] and not k["answered"] and k["holder"] == "c2").update(answered=["Propose"]),
    "protocol-zero": lambda j: j.of["zero"][0]["arrivals"].append((j.of["zero"][0]["t0"], ("leaf-1", 1, 100, model.mac("hot", 0), 0))),
}


def kept(j):
    """The latest acknowledged commit of `hot` that was looked up at the end."""
    return next(c for c in reversed(j.ok("commit")) if c["tenant"] == "hot" and not c.get("last") and not j.is_given_up(c))


def arrived(j):
    return next(p for p in reversed(j.probes) if len(p) == 3 and p[2][1][3].startswith(model.mac("hot", 0)[:6]))


def silence(j):
    j.record[0].append({"k": "span", "kind": "must-serve", "do": "forged", "who": [], "t0": j.run["t0"] - 60, "t1": j.run["t0"]})


OF_DRILLS = {
    "mix": lambda j: arrive(p := arrived(j), 4, p[2][1][4] ^ 9),
    "leak": lambda j: arrive(arrived(j), 3, model.mac("warm", 2)),
    "stale-packet": lambda j: (p := arrived(j)).__setitem__(2, (p[2][0], model.forward(model.items(j.requests[1]["change"]["put"]), *model.streams(j.run["leaves"])[p[0]][:3])[1])),
    "dropped": lambda j: arrived(j).pop(),
    "lost-commit": lambda j: j.by_id["hot", kept(j)["id"]][-1].update(status=404, body={}),
    "reused-number": lambda j: kept(j)["body"].update(version=1),
    "refused-took-effect": lambda j: kept(j).update(status=422, body={"reason": "TIMED_OUT"}),
    "stale-read": lambda j: [c for c in j.ok("tenant") if c["tenant"] == "hot"][-1]["body"].update(version=1),
    "wrong-read": lambda j: [c for c in j.ok("tenant") if c["tenant"] == "hot"][-1]["body"].update(digest="0"),
    "token": lambda j: next(c for c in j.calls["misuse"] if c["status"] == 401).update(status=200),
    "outage": silence,
}


def chosen():
    return OF_DRILLS if honest.run.get("drills") else FORGERIES


def noticed(name):
    """In a process of its own, with its own copy of the record."""
    try:
        chosen()[name](honest)
    except (StopIteration, IndexError, KeyError):
        return "this record has nothing to forge it from"
    events, probes = honest.record
    finding = name.partition(":")[0]
    record = events, probes if finding in ("mix", "leak", "stale-packet", "refused-took-effect", "dropped", "not-isolated") else []
    return "noticed" if len(type(honest)(record).found[finding]) > len(honest.found[finding]) else "MISSED"


def all_noticed(judged):
    global honest
    honest = judged
    with multiprocessing.get_context("fork").Pool(4, maxtasksperchild=1) as pool:
        results = pool.map(noticed, chosen(), 1)
    for name, result in zip(chosen(), results):
        print(f"forged {name}: {result}")
    return false_alarms.all_judged_rightly() and "MISSED" not in results
