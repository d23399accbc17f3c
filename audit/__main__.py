"""Checks hitless's promises from outside. Exits with 0 only if all held."""

import argparse
import functools
import json
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

from . import contract, forgeries, policy, schedules
from .checks import CHECKS, evidence
from .checks.history import History
from .drive import drive, load
from .faults import REBUILD_S, Faults
from .lab import Lab, hitless
from .probes import Probes
from .record import AuditError, Record
from .tampering import tamper
from .wide import WideRun, network
from .wide import checks as wide_checks

_NEEDED = ["requests committed", "reads", "probes arrived", "table dumps"]


def run(options):
    flags = "--dataplane", options.dataplane, "--switches-per-process", 1
    audit = functools.partial(_audit, is_long=options.long)
    passed = _in_a_lab(policy.write_workload, flags, audit, options.keep)
    if options.long and options.dataplane == "builtin":
        passed &= wide(options)
    return passed


def wide(options):
    flags = "--switches-per-process", network.SWITCHES_PER_PROCESS, "--no-aot"
    return _in_a_lab(network.write_workload, flags, _audit_wide, options.keep)


def _in_a_lab(write_workload, flags, audit, keep):
    folder = Path(tempfile.mkdtemp(prefix="audit-"))
    write_workload(folder / "workload")
    record, passed = Record(), False
    try:
        hitless("lab", "up", "--dir", folder, "--workload", folder / "workload", *flags)
        passed = audit(Lab(folder / "lab.json"), record)
    finally:
        hitless("lab", "down", "--dir", folder)
        if passed and not keep:
            shutil.rmtree(folder)
        else:
            record.save(folder / "record.jsonl")
            print(f"The record and the logs are in {folder}")
    return passed


def _audit(lab, record, is_long):
    # It forks, so it comes before there are threads.
    faults = Faults(lab, record, warm_up=is_long)
    kept_contract = contract.holds(lab)
    probes = Probes(lab, record)
    try:
        drive(lab, record, probes, lambda: (schedules.long if is_long else schedules.short)(faults))
        needed = _NEEDED + ["stale orders rejected"] + ["probes lost on a cut link"] * is_long
        if not (_no_crash(faults.processes) & _judge(record, needed)):
            return False
        tamper(lab, record, probes, faults.processes.agents)
        print("ok      a tampered table is noticed, and repaired")
        return _report("forged_records_are_noticed", forgeries.unnoticed(record)) and kept_contract
    finally:
        for each in faults.processes.all():
            each.end_children()


def _audit_wide(lab, record):
    wide_run = WideRun(lab, record)
    try:
        wide_run.drive()
        unnoticed = [] if wide_run.notices_a_false_answer() else ["every probe was as it should be"]
        noticed = _report("a_false_in_force_is_noticed", unnoticed)
        return _judge_wide(record) & _no_crash(wide_run.processes) & noticed
    finally:
        for each in wide_run.processes.all():
            each.end_children()


def attach(options):
    lab, record = Lab(options.lab), Record()
    load(lab)
    probes = Probes(lab, record)
    print(f"Under load for {options.seconds} s.", flush=True)
    drive(lab, record, probes, lambda: time.sleep(options.seconds))
    declared = options.declared_faults.read_text() if options.declared_faults else ""
    for fault in map(json.loads, declared.splitlines()):
        began = fault["atUnixMs"] / 1000
        ended = began + fault["forMs"] / 1000 + REBUILD_S * (fault["do"] == "rebootSwitches")
        switches = [fault["switch"]] if "switch" in fault else fault.get("switches", [])
        record.add("fault", do=fault["do"], switches=switches, began=began, ended=ended)
    record.save(options.record)
    witnessed = {each["switch"] for each in record.of("witness")}
    print(f"The epochs of {len(witnessed)} of {len(lab.switches)} switches can be checked here.")
    return _judge(record, _NEEDED)


def check_again(options):
    record = Record.load(options.record)
    return _judge_wide(record) if record.of("sweep") else _judge(record, _NEEDED)


def _judge(record, needed):
    history = History(record)
    return _verdict(history, CHECKS, evidence(history), needed)


def _judge_wide(record):
    counts = wide_checks.evidence(record)
    return _verdict(record, [wide_checks.in_force_at_every_edge], counts, needed=counts)


def _verdict(subject, checks, counts, needed):
    for what, count in counts.items():
        print(f"{count:7} {what}")
    results = [_report(check.__name__, check(subject)) for check in checks]
    lacking = [f"no {what}" for what in needed if not counts.get(what)]
    return _report("enough_evidence", lacking) and all(results)


def _no_crash(processes):
    dead = [f"{each.name} died" for each in processes.all() if not each.runs()]
    return _report("no_crash", dead)


def _report(name, findings):
    findings = list(findings)
    print(f"FAILED  {name}: {len(findings)}" if findings else f"ok      {name}")
    for finding in findings[:5]:
        print(f"          {finding}")
    return not findings


def _parser():
    parser = argparse.ArgumentParser(prog="python3 -m audit", description=__doc__)
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("run", help="start a lab, break it under load, and check")
    command.add_argument("--long", action="store_true", help="all faults, in ten to fifteen minutes")
    command.add_argument("--dataplane", choices=["builtin", "ovs"], default="builtin")
    command.add_argument("--keep", action="store_true", help="keep the record even if it passes")
    command.set_defaults(do=run)
    command = commands.add_parser("wide", help="only the long form's second lab, of 80 edges")
    command.add_argument("--keep", action="store_true", help="keep the record even if it passes")
    command.set_defaults(do=wide)
    command = commands.add_parser("workload", help="write the workload that a lab must start with")
    command.add_argument("folder", type=Path)
    command.set_defaults(do=lambda options: policy.write_workload(options.folder) or True)
    command = commands.add_parser("attach", help="load and check a fresh lab that others break")
    command.add_argument("lab", type=Path, help="its lab.json, with ca.pem beside it")
    command.add_argument("--seconds", type=int, default=60)
    command.add_argument("--declared-faults", type=Path, help="as in docs/lab.md; read at the end")
    command.add_argument("--record", type=Path, default=Path("record.jsonl"))
    command.set_defaults(do=attach)
    command = commands.add_parser("check", help="judge a saved record again")
    command.add_argument("record", type=Path)
    command.set_defaults(do=check_again)
    return parser


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    arguments = _parser().parse_args()
    try:
        sys.exit(0 if arguments.do(arguments) else 1)
    except AuditError as error:
        sys.exit(f"The audit failed: {error}")
