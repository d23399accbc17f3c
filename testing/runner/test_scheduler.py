"""The check can fail, in every way that a job can go wrong."""

import sys
import tempfile
import time
import unittest
from pathlib import Path

from . import junit, stages
from .job import Job, Result
from .scheduler import Machine, Scheduler

REPORT = """<testsuite>
  <testcase classname="a.OneTest" name="holds()"/>
  <testcase classname="a.OneTest" name="breaks()"><failure message="why"/></testcase>
  <testcase classname="a.OneTest" name="throws()"><error type="Oops"/></testcase>
  <testcase classname="a.OneTest" name="cannot()"><skipped/></testcase>
</testsuite>"""


def shell(name: str, script: str, **more) -> Job:
    """The script's $0 is the job's folder."""
    return Job(name, name, lambda folder: ["sh", "-c", script, str(folder)], **{"after": ()} | more)


class SchedulerTest(unittest.TestCase):
    def setUp(self) -> None:
        self.logs = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def run_all(self, *jobs: Job, cores: int = 8, limit_s: float = 600) -> dict[str, Result]:
        scheduler = Scheduler(list(jobs), Machine(cores, 24), self.logs, limit_s)
        return {result.job.name: result for result in scheduler.results()}

    def test_a_failure_stops_only_what_needs_it(self) -> None:
        results = self.run_all(
            shell("build", "echo broken; exit 3"), shell("unit", "true", after=("build",)), shell("lint", "true")
        )
        self.assertEqual(results["build"].failed, ["build: exit code 3. broken"])
        self.assertEqual(results["unit"].failed, ["unit: not run, since build failed"])
        self.assertEqual((results["lint"].passed, results["lint"].failed), (1, []))

    def test_each_failed_test_is_named(self) -> None:
        result = self.run_all(shell("one", f"echo '{REPORT}' >$0/TEST-a.xml; exit 1", is_junit=True))["one"]
        self.assertEqual(result.failed, ["OneTest#breaks(): why", "OneTest#throws(): Oops"])
        self.assertEqual((result.passed, result.skipped), (1, ["OneTest#cannot()"]))

    def test_a_jvm_that_exits_without_a_report_has_failed(self) -> None:
        self.assertTrue(self.run_all(shell("one", "true", is_junit=True))["one"].failed)

    def test_a_job_that_hangs_has_failed(self) -> None:
        self.assertIn("had not ended", self.run_all(shell("one", "sleep 600"), limit_s=0.3)["one"].failed[0])

    def test_a_job_gets_five_times_its_usual_time(self) -> None:
        self.assertEqual(self.run_all(shell("one", "sleep 1", usual_s=100), limit_s=0.3)["one"].passed, 1)

    def test_a_job_that_hangs_shows_where(self) -> None:
        hangs = shell("one", f"cd $0; {sys.executable} -c 'import time; (lambda: time.sleep(600))()'")
        self.assertIn("in <lambda>", self.run_all(hangs, limit_s=10)["one"].log.read_text())

    def test_a_failed_job_leaves_no_process(self) -> None:
        detach = "setsid sh -c 'echo $$ >pid; exec sleep 600' & until [ -s pid ]; do sleep 0.1; done"
        self.run_all(shell("one", f"cd $0; {detach}; exit 1"))
        command = Path("/proc", (self.logs / "one/pid").read_text().strip(), "cmdline")
        deadline = time.monotonic() + 60
        with self.assertRaises(OSError):
            while time.monotonic() < deadline:
                if not command.read_bytes():
                    raise ProcessLookupError
                time.sleep(0.1)

    def test_a_skipped_job_has_not_passed(self) -> None:
        result = self.run_all(shell("one", "echo too small; exit 77"))["one"]
        self.assertEqual((result.passed, result.failed, result.skipped), (0, [], ["one: too small"]))

    def test_jobs_take_turns_on_a_small_machine(self) -> None:
        results = self.run_all(shell("one", "sleep 0.3", cores=5), shell("two", "true"), cores=2)
        self.assertLessEqual(results["one"].ended, results["two"].began)

    def test_a_job_that_runs_alone_comes_last(self) -> None:
        results = self.run_all(shell("alone", "true", runs_alone=True), shell("other", "sleep 0.3"))
        self.assertLessEqual(results["other"].ended, results["alone"].began)


class StagesTest(unittest.TestCase):
    def test_no_two_jobs_share_a_name(self) -> None:
        names = [job.name for job in stages.whole()]
        self.assertCountEqual(names, set(names))

    def test_every_class_with_tests_is_named_so_that_it_is_found(self) -> None:
        found = set(junit.find("Test") + junit.find("IT"))
        for each in junit.find(""):
            text = each.source.read_text()
            if any(f"  @{mark}" in text for mark in ("Test\n", "ParameterizedTest", "Property", "FuzzTest")):
                self.assertTrue(each in found or f"abstract class {each.name}" in text, each.source)
