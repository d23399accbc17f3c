"""Tries the judge of alarms on small records: true alarms, which it must accept, and near misses, each of which differs from one of them in one thing.

    python3 -m audit.load.false_alarms
"""

import sys
import time

from . import model
from .judge import Judge

START, SPINE = 1_800_000_000, "spine-1"
WRONG = f"{SPINE} was found to hold wrong rules, and has not confirmed a repair."
FAILED = "A failed commit of tenant hot may have left rules that its packets would meet, so even commits that don't change %s wait."


def put(switch, dscp):
    return {"put": {"rules": [{"switch": switch, "priority": 100, "match": {"ipDst": "10.0.1.1"}, "action": {"output": 1, "setDscp": dscp}}]}}


def call(what, t0, t1, body, status=200, **facts):
    return {"k": "call", "what": what, "at": "c1", "t0": START + t0, "w": START + t0, "t1": START + t1, "status": status, "body": body, **facts}


def span(kind, who, t0, t1, do="forged"):
    return {"k": "span", "kind": kind, "who": [who], "do": do, "t0": START + t0, "t1": START + t1}


def commit(n, change, t0, t1, body, status=200, tenant="hot", bad=False, timeout=4):
    return [{"k": "request", "tenant": tenant, "id": f"r{n}", "n": n, "bad": bad, "change": change},
            call("commit", t0, t1, body, status, tenant=tenant, id=f"r{n}", n=n, timeout=timeout)]


def made(version, change, t0, state):
    entry = {"tenant": "hot", "version": version, "requestId": f"r{version}", "comment": str(version)}
    return commit(version, change, t0, t0 + .5, {"version": version, "state": state, "tenantNumber": 1}) + [
        call("history", 300, 300, {"versions": [entry]}, tenant="hot", final=True, page="some")]


def record(alarm, raised, silent, more):
    shown = time.strftime("%Y-%m-%dT%H:%M:%SZ: ", time.gmtime(START + raised)) + alarm
    return [{"k": "run", "t0": START, "leaves": 4, "seed": 0, "dataplane": "builtin", "founders": []}, *made(1, put(SPINE, 1), 0, "COLLECTED"),
            *(span("mute", SPINE, *times) for times in silent), *more,
            call("cluster", 300, 300, {"epoch": 1, "alarms": [shown], "controllers": []}, final=True)]


def wrong(raised=106, silent=((100, 120),), lacking=(99, 120), lacker=SPINE, more=()):
    """The spine lacks its rule from 99 s on, and is silent from 100 s on."""
    right = sorted(model.flows(model.items(put(SPINE, 1)["put"]), SPINE))
    dumps = [{"k": "dump", "switch": SPINE, "t0": START + t, "t1": START + t, "rules": 1, "packets": {},
              "flows": {} if lacking[0] <= t < lacking[1] else {"1": right}} for t in (n * .75 for n in range(2, 300))]
    return record(WRONG.replace(SPINE, lacker), raised, silent, [*dumps, *more])


def failed(raised=110, silent=((100, 120),), named=SPINE, changed=SPINE, sent=99, answered=103, reason="TIMED_OUT", more=(), **how):
    """A commit that changes the spine is under way from 99 s to 103 s, and the spine is silent from 100 s on."""
    refusal = {"reason": reason, "message": "", "requestId": "r9"}
    return record(FAILED % named, raised, silent, [*commit(9, put(changed, 2), sent, answered, refusal, 422, **how), *more])


STEPPED = span("clock", "c1", 101, 113, "wrong-clock by 3600 s")
TRUE = {
    "wrong": wrong(),
    "wrong, with a repair whose confirmation was lost": wrong(lacking=(90, 99.5)),
    "wrong for a minute": wrong(raised=160, silent=(), lacking=(99, 200)),
    "wrong, by a clock that was stepped": wrong(raised=3706, more=[STEPPED]),
    "failed": failed(),
    "failed, and a later version is not collected": failed(more=made(2, put("leaf-1", 1), 104, "IN_FORCE")),
}
FALSE = {
    "wrong, but no dump lacks a flow": wrong(lacking=(0, 0)),
    "wrong, but it names another switch": wrong(lacker="spine-2", more=[span("mute", "spine-2", 100, 120)]),
    "wrong, but put right 4 s before it fell silent": wrong(lacking=(90, 96)),
    "wrong, but for under 4 s": wrong(lacking=(103.5, 120)),
    "wrong, but silent for 4 s": wrong(raised=103, lacking=(90, 120)),
    "wrong, but heard again for 2 s": wrong(raised=110, silent=((100, 105), (107, 120))),
    "wrong, but back 2 s before": wrong(raised=110, silent=((100, 108),)),
    "wrong, but only slow": wrong(silent=(), more=[span("mute", SPINE, 100, 120, "slowControl")]),
    "wrong, but the controller was paused for 3 s of the 7": wrong(more=[span("asleep", "c1", 102, 105)]),
    "wrong, but it answers and 58 s have passed": wrong(raised=156, silent=(), lacking=(99, 200)),
    "wrong, but right for 30 s while it was slow": wrong(lacking=(69, 71), more=[span("mute", SPINE, 70, 100, "slowControl")]),
    "wrong, but right for a minute while two other controllers had faults":
        wrong(raised=165, silent=(), lacking=(99, 101), more=[span("controller", name, 100, 170) for name in ("c2", "c3")]),
    "wrong, but the clock was stepped and the alarm came at once": wrong(raised=3702, more=[STEPPED]),
    "failed, but the commit is another tenant's": failed(tenant="warm"),
    "failed, but the commit changes another switch": failed(changed="leaf-1"),
    "failed, but it also names a switch that the commit doesn't change": failed(named=f"leaf-1, {SPINE}", more=[span("mute", "leaf-1", 100, 120)]),
    "failed, but as a conflict": failed(reason="CONFLICT"),
    "failed, but the commit was faulty": failed(bad=True),
    "failed, but 3 s before the switch fell silent": failed(sent=93, answered=97),
    "failed, but long before, and the client heard late": failed(sent=50, answered=103),
    "failed, but the commit came when the silence was known": failed(sent=104, answered=108),
    "failed, but the commit came after the alarm": failed(sent=112, answered=116),
    "failed, but a later version was collected": failed(more=made(2, put("leaf-1", 1), 104, "COLLECTED")),
    "failed, but the switch had no fault": failed(silent=()),
    "failed, but it was silent for 4 s": failed(raised=103, sent=97),
    "failed, but the controller was paused for 7 s of the 11": failed(more=[span("asleep", "c1", 102, 109)]),
    "of another kind": record(f"nothing answers between {SPINE}:1 and leaf-1:49.", 110, ((100, 120),), ()),
}


def all_judged_rightly():
    mistakes = 0
    for name, events in (TRUE | FALSE).items():
        found = Judge((events, [])).found
        mistaken = bool(found["unjudged"]) or bool(found["alarm"]) != (name in FALSE)
        mistakes += mistaken
        print(f"forged alarm ({name}): {'MISJUDGED' if mistaken else 'noticed' if name in FALSE else 'accepted'}")
    return not mistakes


if __name__ == "__main__":
    sys.exit(not all_judged_rightly())
