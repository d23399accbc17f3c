"""What the check consists of."""

import re
from collections import defaultdict
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

from . import junit
from .job import Job

# Cores and values: tests that use neither sockets nor the clock, and so can share a JVM.
QUICK = re.compile(
    r"dev\.hitless\.(policy|network|protocol|checker|knownbug|ledger\.(state|gate)|(controller|agent|hub)\.core"
    r"|openflow\.(frame|wire)|softswitch\.table|simulation\.(check|planted|reference|run\.FrozenLedgerTest)|cli\.ModuleRulesTest)\b"
)
CLASSES_PER_JVM = 8

# Long classes whose tests share nothing, and into how many processes each is divided.
DIVIDED = {"OpenVswitchTest": 2, "EarlierDataIT": 2, "IsolationIT": 2}

# These tests keep every core busy that they are told of. Each planted bug has classes of its own,
# and is mostly caught before the optimizing compiler has paid for itself.
# The quick compiler alone gets 48 MiB for its code, which a few bugs fill.
SIMULATIONS = {
    "everyCheckHoldsAndEveryRarePathIsReached": [],
    "everyPlantedBugIsCaught": ["-XX:TieredStopAtLevel=1", "-XX:ReservedCodeCacheSize=1g"],
}
SIMULATION_CORES = 12

# A rebooted switch must be refilled in 5 s, even while all controllers start. Beside other labs it may not be.
# So the class runs alone, but for the test that is marked with that bug.
ALONE = {"ChaosIT": "everyPromiseIsKeptBesideOtherLabs"}

LAB_CORES = 5
LAB_GIB = 10


def _words(line: str) -> Callable[[Path], list[str]]:
    return lambda _: line.split()


PREPARATION = [
    Job("packages", "packages", _words("scripts/install-test-packages"), after=(), usual_s=300),
    Job("build", "build", _words("scripts/build --tests"), cores=8, memory_gib=4, after=("packages",)),
    Job("releases", "releases", _words("scripts/build-releases"), cores=8, memory_gib=4, after=("packages",), usual_s=400),
]

STATIC = [
    Job("format", "format", _words("scripts/mvn --quiet --threads 4 spotless:check"), after=("packages",)),
    Job(
        "strict",
        "strict",
        _words("scripts/mvn --quiet --threads 4 -Pstrict test-compile"),
        cores=6,
        memory_gib=6,
        after=("packages",),
    ),
    Job("lint", "lint", _words("scripts/lint"), cores=1, after=("packages",)),
    Job("lint", "script-tests", _words("python3 -m unittest discover -s testing/runner -t ."), cores=1, after=()),
]


def _lab(stage: str, line: str) -> Job:
    return Job(stage, stage, _words(line), cores=LAB_CORES, memory_gib=LAB_GIB, starts_a_lab=True)


def _cores() -> list[Job]:
    by_module = defaultdict(list)
    for test in junit.find("Test"):
        if QUICK.match(test.qualified):
            by_module[test.module].append(test)
    jobs = []
    for module, tests in by_module.items():
        count = -(-len(tests) // CLASSES_PER_JVM)
        jobs += [junit.job("cores", f"{module.name}-{n + 1}", tests[n::count]) for n in range(count)]
    return jobs


def _needed_by(test: junit.TestClass) -> tuple[str, ...]:
    return ("build", "releases") if re.search(r"\bEarlierRelease\b", test.source.read_text()) else ("build",)


def of_class(test: junit.TestClass, filters: list[str], suffix: str = "") -> Job:
    if test.name.endswith("IT"):
        lab = junit.job("labs", test.name + suffix, [test], filters, cores=LAB_CORES, memory_gib=LAB_GIB)
        return replace(lab, runs_alone=test.name in ALONE, after=_needed_by(test))
    unit = junit.job("unit", f"{test.module.name}.{test.name}{suffix}", [test], filters)
    return replace(unit, after=_needed_by(test))


def _simulation(test: junit.TestClass, name: str, filters: list[str], flags: list[str]) -> Job:
    flags = [f"-XX:ActiveProcessorCount={SIMULATION_CORES}", "-XX:+UseParallelGC", *flags]
    return junit.job("simulation", name, [test], filters, flags, SIMULATION_CORES, memory_gib=6)


def _alone_in_a_jvm(test: junit.TestClass) -> list[Job]:
    if test.name == "SimulateCommandTest":
        others = _simulation(test, test.name, junit.all_but(list(SIMULATIONS)), [])
        return [others, *(_simulation(test, name, junit.only([name]), flags) for name, flags in SIMULATIONS.items())]
    if test.name in ALONE:
        marked = [ALONE[test.name]]
        beside = replace(of_class(test, junit.only(marked), "-beside"), runs_alone=False)
        return [of_class(test, junit.all_but(marked)), beside]
    if test.name in DIVIDED:
        divided = junit.parts(test, DIVIDED[test.name])
        return [of_class(test, filters, f"-{n + 1}") for n, filters in enumerate(divided)]
    return [of_class(test, [])]


def whole() -> list[Job]:
    others = [test for test in junit.find("Test") + junit.find("IT") if not QUICK.match(test.qualified)]
    return [
        *STATIC,
        *_cores(),
        *(job for test in others for job in _alone_in_a_jvm(test)),
        _lab("audit", "python3 -m audit run"),
        _lab("neutron", "python3 -m testing.neutron"),
        _lab("kernel", "python3 -m audit.kernel"),
        replace(_lab("strict-chaos", "scripts/strict-chaos --for-check"), runs_alone=True),
    ]


def quick() -> list[Job]:
    return [*STATIC, *_cores(), Job("seeds", "seeds", _words("./hitless simulate --seeds 300"), cores=6)]


def named(word: str) -> list[Job]:
    """A stage, a job, a test class or CLASS#METHOD. Empty if there is none."""
    if word == "quick":
        return quick()
    if jobs := [job for job in PREPARATION + whole() + quick() if word in (job.stage, job.name)]:
        return jobs
    name, _, method = word.partition("#")
    tests = [test for test in junit.find("Test") + junit.find("IT") if test.name == name]
    if method:
        return [of_class(test, junit.only([method]), f".{method}") for test in tests]
    return [job for test in tests for job in _alone_in_a_jvm(test)]
