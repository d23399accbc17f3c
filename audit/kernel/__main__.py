"""Keeps ping, TCP and UDP going between Linux hosts on Open vSwitch's kernel datapath, in an emulated
guest, through commits, a failover, and an upgrade of the agents, the controllers and Open vSwitch.
It fails if a packet is lost, meets two versions, or meets an old one after IN_FORCE.
"""

import argparse
import shutil
import signal
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from . import verdict
from .processes import CHECKOUT, run
from .scenario import Scenario
from .tracking import Tracking


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m audit.kernel", description=__doc__)
    parser.add_argument(
        "--from",
        dest="old",
        type=Path,
        metavar="DIR",
        help="a built checkout to upgrade from, as scripts/build-commit makes; by default the same",
    )
    parser.add_argument(
        "--to", dest="new", type=Path, metavar="DIR", help="the one to test; by default this one"
    )
    parser.add_argument("--commits", type=int, default=10, help="the least in each step")
    parser.add_argument(
        "--commit-in-restart",
        action="store_true",
        help="commit also while Open vSwitch restarts. That is off by default, since commits are held for only"
        " two minutes, and the emulated restart can take as long on a busy machine",
    )
    parser.add_argument("--tracking", action="store_true", help="instead, try flips, a move, removed rules, named interfaces and a peering of tracked tenants")
    options = parser.parse_args()
    if not options.new:
        run(str(CHECKOUT / "hitless"), "--version")
    new = (options.new or CHECKOUT).resolve()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))

    began = time.monotonic()
    folder = Path(tempfile.mkdtemp(prefix="hitless-kernel-"))
    print(f"The logs are in {folder}, and are kept if the run fails.", flush=True)
    with ExitStack() as cleanup:
        if options.tracking:
            faults = Tracking(folder, new, cleanup).faults()
        else:
            record = Scenario(folder, (options.old or new).resolve(), new, options.commits, options.commit_in_restart, cleanup).run()
            print(verdict.table(record))
            faults = verdict.faults(record)
    for fault in faults:
        print("FAILED:", fault)
    if not faults:
        shutil.rmtree(folder)
        print(f"Passed in {time.monotonic() - began:.0f} s.")
    return 1 if faults else 0


sys.exit(main())
