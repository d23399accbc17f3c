"""Loads a lab, breaks it, records what clients and packets see, and judges the record against docs/promises.md.

Every controller, agent and switch is a process of its own. It needs ovs-ofctl, openssl and cc.
It exits with 0 if nothing was found, 1 if something was, and 2 if the run couldn't be made. Unless it is 0, the record and the logs are kept.
The seed fixes the schedule of faults, but not the timing.
"""

import argparse
import asyncio
import json
import multiprocessing
import os
import random
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

from . import absences, commands, compound, connections, drills, forgeries, judge, members, model, observe, procedures, upgrade
from .clients import Clients
from .drill_judge import DrillJudge
from .faults import LANES, ROOT, Faults, until
from .intruders import Intruders

# Later faults have lanes of their own, so that a seed still gives the first two lanes the schedule that it always did.
LANES = [*LANES, compound.FAULTS, commands.FAULTS, members.FAULTS, compound.OF_COMMITS, compound.OF_THE_UNDERLAY, compound.OF_ROUTES,
         absences.FAULTS, absences.OF_HUBS, absences.OF_PAIRS, members.OF_SPARES]


async def drive(options, folder, note):
    lab = json.loads((folder / "lab/lab.json").read_text())
    clients, spawn = Clients(lab, options.leaves, options.seed, note), multiprocessing.get_context("spawn")
    faults, sending, stop = Faults(folder / "lab", lab, clients, note, options.build, bool(options.upgrade_from)), spawn.Event(), spawn.Event()
    if options.upgrade_from and (await clients.insist("cluster", "GET", "/v1/cluster"))[1]["level"] < 11:
        clients.changes.confirming = {}
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
    observers = [spawn.Process(target=observe.probe, args=(lab, options.leaves, options.probe_rate, folder / "probes.txt", sending, stop)),
                 spawn.Process(target=observe.dumps, args=(lab, folder / "dumps.jsonl", stop))]
    if options.network_files:
        observers.append(spawn.Process(target=connections.hosts, args=(lab, options.seed, options.ipv6, folder / "connections.jsonl", sending, stop)))
    try:
        [observer.start() for observer in observers]
        run = {"k": "run", "dataplane": options.dataplane, "leaves": options.leaves, "seed": options.seed, "drills": options.drills, "founders": sorted(clients.ports)}
        if options.drills:
            note(run | {"t0": time.time()})
            await drills.drive(options, faults, Intruders(faults), sending)
        else:
            await break_things(options, faults, Intruders(faults), sending, run)
        sending.clear()
        await asyncio.sleep(2)
        if clients.errors or not all(observer.is_alive() for observer in observers):
            raise (clients.errors or [RuntimeError("an observer died")])[0]
    finally:
        stop.set()
        [observer.join(30) for observer in observers]


async def break_things(options, faults, intruders, sending, run):
    clients, lab, note, operator = faults.clients, faults.lab, faults.note, commands.Commands(faults)
    for tenant in model.NAMES:
        draft = clients.draft(tenant, change={} if tenant.startswith("fill") else None)
        clients.ids.append((tenant, draft["id"]))
        if (answer := await clients.send(draft, 60_000))[0] != 200:
            raise RuntimeError(f"the first commit of {tenant} got {answer}")
    for n in range(options.bulk):  # Each tenant stays below the 64 MiB at which history is cut.
        draft = clients.draft(f"bulk{n // 40}", change={"source": random.randbytes(500_000).hex()})
        clients.ids.append((draft["tenant"], draft["id"]))
        await clients.send(draft, 60_000)
    await intruders.steal()
    sending.set()
    began, undertaker = time.time(), asyncio.ensure_future(faults.undertaker())
    note(run | {"t0": began})
    for work in (clients.operators(options.rate), clients.watcher(), clients.pager(), clients.administrator(), clients.stopwatch(), *map(clients.reader, clients.ports),
                 operator.operator(), absences.watch(clients), *map(intruders.haunt, clients.ports)):
        clients.spawn(work)
    for tenant in model.FILED * options.network_files:
        clients.spawn(connections.operator(clients, tenant, options.seed, options.ipv6))

    async def lane(index, act, gap):
        rng, at, under_way = random.Random(f"{index} {options.seed}"), 0, []
        deck = [name for name, weight in LANES[index].items() if name in options.faults for _ in range(weight)]
        while deck and (at := at + rng.uniform(.1, 1.9) * gap * options.gap) < options.seconds:
            await asyncio.sleep(began + at - time.time())
            if not under_way or not hand:
                hand = rng.sample(deck, len(deck))
            print(f"{at:6.1f} {hand[-1]}", flush=True)
            under_way.append(clients.spawn(act(hand.pop(), random.Random(rng.random()))))
        await asyncio.gather(asyncio.sleep(began + options.seconds - time.time()), *under_way)
    away = absences.Absences(faults)
    await asyncio.gather(lane(0, faults.of_controllers, 10), lane(1, faults.of_switches, 5), lane(2, compound.Compound(faults).act, 25),
                         lane(3, operator.act, 20), lane(4, members.Members(faults).act, 50), lane(5, compound.Compound(faults).act, 30),
                         lane(6, compound.Compound(faults).act, 40), lane(7, compound.Compound(faults).act, 50),
                         lane(8, away.act, 40), lane(9, away.of_hubs, 20), lane(10, away.act, 60), lane(11, members.Members(faults).act, 70),
                         *([upgrade.there_and_back(faults, options.upgrade_from)] if options.upgrade_from else []))
    await asyncio.sleep(8)
    clients.running = False
    await until(lambda: not clients.tasks, 90)
    await settle(clients, faults, lab, note)
    undertaker.cancel()


async def settle(clients, faults, lab, note):
    """With no fault left and no commit to nudge it, all must come to rest. Then every tenant commits once more, and is read whole."""
    async def look_up(share):
        for tenant, id in share:
            await clients.insist("lookup", "GET", f"/v1/tenants/{tenant}/commits/{id}", seconds=end - time.time(), tenant=tenant, id=id, final=True)

    async def quiet():
        reads = [await clients.call("tenant", "GET", f"/v1/tenants/{t}", tenant=t) for t in model.NAMES]
        busy = (await clients.call("activity", "GET", "/v1/activity"))[1]
        state[:] = [{k: r.get(k) for k in ("tenant", "version", "inForceVersion", "confirmBy", "message")} for status, r in reads
                    if status != 200 or r["version"] != r["inForceVersion"] or "confirmBy" in r] + busy.get("commits", [busy]) + busy.get("pins", [])
        return not state or await asyncio.sleep(.5)
    await asyncio.gather(*(faults.ready(name, 60) for name in clients.ports))
    end, state = time.time() + 40, []
    await asyncio.gather(*(look_up(clients.ids[i::16]) for i in range(16)))
    await until(quiet, 40) or faults.trouble("never-settles", f"40 s after the last fault: {state[:4]}")
    await asyncio.sleep(3)
    for switch in lab["switches"]:
        note((observe.dump(switch, {}) or {"k": "trouble", "name": "never-settles", "text": f"{switch['id']} gives no dump", "t0": time.time()}) | {"final": True})
    for at in clients.ports:
        await clients.insist("cluster", "GET", "/v1/cluster", at=at, final=True)
    await asyncio.gather(*(clients.send(clients.draft(t, change={}), 20_000, "COLLECTED", last=True) for t in model.NAMES))
    await connections.leave(clients, lab)
    for tenant in sorted({tenant for tenant, _ in clients.ids}):
        page = ""
        while page is not None:
            status, answer = await clients.insist("history", "GET", f"/v1/tenants/{tenant}/history?pageSize=1000&pageToken={page}", tenant=tenant, final=True, page=page)
            status in (200, 404) or faults.trouble("never-settles", f"the history of {tenant} got {status} {answer}")
            page = answer.get("nextPageToken")


def record(options, folder):
    hitless = (options.upgrade_from or options.build) / "hitless"
    (folder / "w").mkdir()
    (folder / "w/fabric.json").write_text(json.dumps(model.fabric(options.leaves, drills.CAPACITY if options.drills else model.CAPACITY)))
    flags = ["--relays"] * (not options.drills) + ["--controller-option=--refill-rate=60"] * ("refill-stall" in options.drills)
    flags += [f"--controller-option={flag}" for flag in procedures.RETENTION_FLAGS if "retention" in options.drills]
    flags += ["--controller-jvm=-XX:TieredStopAtLevel=1"] * options.quick_compiler
    flags += ["--hubs=2"] * options.hubs
    try:
        up = subprocess.run([hitless, "lab", "up", "--dir", folder / "lab", "--workload", folder / "w", *flags, "--switches-per-process", "1",
                             "--dataplane", options.dataplane, "--controller-option=--warm-up-ms=0", *options.lab_option], capture_output=True, text=True)
        if up.returncode:
            raise RuntimeError(up.stdout + up.stderr)
        with open(folder / "record.jsonl", "w") as file:
            asyncio.run(drive(options, folder, lambda event: print(json.dumps(event), file=file)))
    finally:
        subprocess.run([hitless, "lab", "down", "--dir", folder / "lab"], capture_output=True)
        (folder / "lab/logs").exists() and (folder / "lab/logs").rename(folder / "logs")
        shutil.rmtree(folder / "lab", ignore_errors=True), shutil.rmtree(folder / "w")


def main():
    every = [name for lane in LANES for name in lane]
    parser = argparse.ArgumentParser(prog="python3 -m audit.load", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--seed", type=int, default=1)
    add("--seconds", type=int, default=150, help="for how long faults begin (150)")
    add("--dataplane", choices=("builtin", "ovs"), default="builtin")
    add("--faults", default="all", help="all, none, a list with commas, or all,-hang,-reboot. They are: " + " ".join(every))
    add("--gap", type=float, default=1, help="stretches the time between faults; at 1, a controller's comes every 10 s and a switch's every 5 s")
    add("--rate", type=int, default=50, help="commits a second (50)")
    add("--probe-rate", type=int, help="probes a second (2,000, and 600 on Open vSwitch)")
    add("--leaves", type=int, default=4, help="4 or more. Above 16, one tenant has edges that IN_FORCE doesn't wait for")
    add("--network-files", action="store_true", help="four more tenants commit network files and edits, and their hosts open and answer connections over the underlay")
    add("--ipv6", action="store_true", help="the same, and half of those connections are of IPv6")
    add("--hubs", action="store_true", help="the agents reach the controllers through two hubs, which have faults too")
    add("--bulk", type=int, default=0, metavar="MB", help="commit this much first. From about 200 on, an empty disk is filled from a snapshot")
    add("--quick-compiler", action="store_true", help="for few cores: controllers that restart often then spend less of them on compiling")
    add("--lab-option", action="append", default=[], help="for `lab up`, such as --lab-option=--controller-option=--grace-ms=200")
    add("--drills", type=lambda text: text.split(","), default=[], help="in place of the faults, these in turn: " + " ".join(drills.DRILLS))
    add("--build", type=Path, default=ROOT, metavar="CHECKOUT", help="the one to test, if not this one. scripts/build-commit makes one")
    add("--upgrade-from", type=Path, metavar="CHECKOUT", help="start on that build, upgrade to this one, go back, upgrade again and raise the level")
    add("--allow", default="", help="findings, with commas, that are printed but don't fail the run")
    add("--keep", type=Path, metavar="FOLDER", help="record in this new folder, and keep it")
    add("--judge", type=Path, metavar="FOLDER", help="judge a record that was kept")
    add("--forge", action="store_true", help="also falsify the record in many ways, each of which the judge must notice")
    add("--show", type=int, default=3, help="examples of each finding (3)")
    options = parser.parse_args()
    options.build, options.upgrade_from = options.build.resolve(), options.upgrade_from and options.upgrade_from.resolve()
    words = options.faults.split(",")
    if unknown := {word.lstrip("-") for word in words} - {"all", "none", *every}:
        parser.error(f"no such fault: {unknown}")
    options.faults = [name for name in every if (name in words or "all" in words) and "-" + name not in words]
    if unknown := set(options.drills) - set(drills.DRILLS):
        parser.error(f"no such drill: {unknown}")
    options.network_files |= options.ipv6
    for is_met, need, names in ((options.network_files, "--network-files", {*compound.OF_THE_UNDERLAY, *compound.OF_ROUTES}),
                                (options.hubs, "--hubs", {*absences.OF_HUBS}), (not options.upgrade_from, "a run without --upgrade-from", {*absences.FAULTS, *absences.OF_PAIRS, *members.OF_SPARES})):
        if not is_met:
            if named := set(words) & names:
                parser.error(f"{named} needs {need}")
            options.faults = [name for name in options.faults if name not in names]
    if options.network_files and options.drills:
        parser.error("the drills have no tenants with network files")
    if "retention" in options.drills and len(options.drills) > 1:
        parser.error("the drill retention has the cluster forget request ids early, so it needs a lab of its own")
    if "full-disk" in options.drills and not os.environ.get("IN_OWN_MOUNTS"):
        os.execvpe("unshare", ["unshare", "-rm", *sys.orig_argv], os.environ | {"IN_OWN_MOUNTS": "1"})
    options.leaves = max(options.leaves, 7 if {"failed-commit", "false-marks"} & set(options.drills) else 5 if options.drills else 4)
    options.probe_rate = options.probe_rate or (600 if options.dataplane == "ovs" or options.drills else 2000)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    folder = (options.judge or options.keep or Path(tempfile.mkdtemp(prefix="under-load-"))).resolve()
    try:
        if not options.judge:
            folder.mkdir(parents=True, exist_ok=not options.keep)
            record(options, folder)
        events, probes = judge.load(folder)
        judged = (DrillJudge if any(event.get("drills") for event in events) else judge.Judge)((events, probes))
        found = judge.report(judged, options.show) - set(options.allow.split(","))
        if options.forge and not forgeries.all_noticed(judged):
            raise RuntimeError("the judge missed a forgery")
    except (Exception, KeyboardInterrupt, asyncio.CancelledError):
        traceback.print_exc()
        print(f"The run could not be made. See {folder}")
        return 2
    if not (found or options.judge or options.keep):
        shutil.rmtree(folder)
    print(f"FAILED: {', '.join(sorted(found))}. Judge it again with --judge {folder}" if found else "PASSED")
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
