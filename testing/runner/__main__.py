"""The check's command line, and its report."""

import argparse
import signal
import sys
import time
from dataclasses import replace
from pathlib import Path

from . import stages
from .job import ROOT, Job, Result
from .scheduler import Machine, Scheduler

LOGS = ROOT / "target/check"
# The order and the limits of the jobs depend on it. To renew it, copy target/check/seconds.tsv after a whole check.
USUAL_SECONDS = Path(__file__).with_name("seconds.tsv")
SECONDS_WORTH_NOTING = 30


def longest_first(jobs: list[Job]) -> list[Job]:
    usual = {name: int(seconds) for seconds, name in map(str.split, USUAL_SECONDS.read_text().splitlines())}
    # A lab that isn't listed is new, and may be long.
    timed = [replace(job, usual_s=usual.get(job.name, 200 if job.starts_a_lab else 0)) for job in jobs]
    return sorted(timed, key=lambda job: -job.usual_s)


def note_seconds(results: list[Result]) -> None:
    seconds = sorted(((round(each.ended - each.began), each.job.name, each.job) for each in results), reverse=True)
    lines = [f"{took}\t{name}\n" for took, name, job in seconds if took >= SECONDS_WORTH_NOTING or job.starts_a_lab]
    (LOGS / "seconds.tsv").write_text("".join(lines))


def clock(seconds: float) -> str:
    return f"{int(seconds) // 60:3}:{int(seconds) % 60:02}"


def report(results: list[Result], began: float) -> None:
    print(f"\n{'stage':14}{'began':>7}{'took':>7}{'passed':>8}{'failed':>8}")
    for stage in dict.fromkeys(each.job.stage for each in sorted(results, key=lambda each: each.began)):
        own = [each for each in results if each.job.stage == stage]
        first, last = min(each.began for each in own), max(each.ended for each in own)
        passed, failed = sum(each.passed for each in own), sum(len(each.failed) for each in own)
        print(f"{stage:14} {clock(first - began)} {clock(last - first)}{passed:8}{failed:8}")
    print(f"{'all':21} {clock(time.monotonic() - began)}\n")
    for each in results:
        for skipped in each.skipped:
            print(f"SKIPPED {skipped}")
    for each in results:
        for failure in each.failed:
            print(f"FAILED {failure}\n       {each.log}")
    print(f"{sum(each.passed for each in results)} passed, {sum(len(each.failed) for each in results)} failed")


def main() -> int:
    parser = argparse.ArgumentParser(prog="./check", description="All that CI runs, or the named parts of it.")
    parser.add_argument("names", nargs="*", metavar="NAME", help="quick, a stage, a job, a test class or CLASS#METHOD")
    parser.add_argument("--list", action="store_true", help="print the stages and jobs, and run none")
    options = parser.parse_args()
    chosen = [] if options.names else stages.whole()
    for name in options.names:
        chosen += stages.named(name) or parser.error(f"nothing is called {name}. See ./check --list")
    needed = {"packages", *(stage for job in chosen for stage in job.after)}
    preparation = [job for job in stages.PREPARATION if job.stage in needed]
    jobs = list({job.name: job for job in preparation + longest_first(chosen)}.values())
    if options.list:
        print("\n".join(sorted(f"{job.stage:14}{job.name}" for job in jobs)))
        return 0

    began, results = time.monotonic(), []
    for result in Scheduler(jobs, Machine.this(), LOGS).results():
        results.append(result)
        verdict = "FAILED" if result.failed else "ok" if result.passed else "skipped"
        took = result.ended - result.began
        print(f"{clock(result.ended - began)} {verdict:7} {took:4.0f} s  {result.job.name}", flush=True)
    if not options.names:
        note_seconds(results)
    report(results, began)
    return int(any(each.failed for each in results))


if __name__ == "__main__":
    for ending in signal.SIGINT, signal.SIGTERM, signal.SIGHUP:
        signal.signal(ending, lambda number, _: sys.exit(128 + number))
    sys.exit(main())
