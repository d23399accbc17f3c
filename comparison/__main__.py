"""Runs one system through every trial, and prints a line of JSON for each."""

import argparse
import json
import os
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path
from random import Random

from . import tenants
from .hitless import Hitless
from .ovn import Ovn
from .trials import Trials

SYSTEMS = {"hitless": Hitless, "ovn": Ovn}
WARM_UP_S = 10


def report(trial, figures):
    print(json.dumps({"trial": trial, **figures, "load": round(os.getloadavg()[0])}), flush=True)


def measure(system, options):
    random = Random(options.seed)
    policy = tenants.draw(options.tenants, options.switches, random)
    start = time.monotonic()
    system.start(policy)
    report("start", vars(options) | {"readySeconds": round(time.monotonic() - start)})
    trials = Trials(system, options.switches, policy, random)
    trials.steady(WARM_UP_S)
    report("steady", trials.steady(options.seconds) | trials.size())
    report("flips", trials.flips())
    report("flip with the agent paused", trials.flip_with_agent_paused())
    report("agent restart", trials.agent_restart())
    for name, kill in system.failovers.items():
        report(f"{name} killed", trials.failover(kill))
    report("outcome", outcome := trials.outcome())
    return outcome["lost"] == outcome["leaked"] == 0


def main():
    parser = argparse.ArgumentParser(prog="python3 -m comparison", description=__doc__)
    parser.add_argument("system", choices=SYSTEMS)
    parser.add_argument("--switches", type=int, default=48)
    parser.add_argument("--tenants", type=int, default=3600)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=60, help="of steady changes")
    options = parser.parse_args()
    if options.switches < tenants.HOSTS_PER_TENANT:
        parser.error(f"a tenant needs {tenants.HOSTS_PER_TENANT} switches")
    if not 100 <= options.tenants <= min(200 * options.switches, 12_000):
        parser.error("give at least 100 tenants, and at most 200 for each switch and 12,000 in all")
    if options.system == "ovn" and not shutil.which("ovn-controller"):
        parser.error("install the packages ovn-central and ovn-host")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    folder = Path(tempfile.mkdtemp(prefix=f"{options.system}-"))
    print(f"The logs are in {folder}, and stay if the run fails", file=sys.stderr)
    system = SYSTEMS[options.system](folder, options.switches)
    try:
        took_effect = measure(system, options)
    finally:
        system.stop()
    if not took_effect:
        sys.exit("Packets don't go by the changes that were confirmed")
    shutil.rmtree(folder)


main()
