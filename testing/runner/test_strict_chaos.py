"""`strict-chaos --for-check` passes only if the lab has reported that it passed."""

import json
import os
import subprocess
import tempfile
import unittest
from pathlib import Path

from .job import ROOT

# In place of the lab: it generates one commit, and its run leaves $REPORT and exits with $CODE.
HITLESS = """#!/usr/bin/env bash
for word; do
  case ${before:-} in
    --out) mkdir "$word"; printf '{"expect":"either"}\\n1\\n2\\n3\\n' | gzip >"$word/commits.jsonl.gz"; exit ;;
    --report) [ -z "$REPORT" ] || echo "$REPORT" >"$word"; exit "$CODE" ;;
  esac
  before=$word
done
"""


class StrictChaosTest(unittest.TestCase):
    def exit_code(self, of_lab: int, report: dict | None) -> int:
        folder = self.enterContext(tempfile.TemporaryDirectory())
        hitless = Path(folder, "hitless")
        hitless.write_text(HITLESS)
        hitless.chmod(0o755)
        settings = {"HITLESS": str(hitless), "CODE": str(of_lab), "REPORT": json.dumps(report) if report else ""}
        return subprocess.run(
            [ROOT / "scripts/strict-chaos", "--for-check"],
            env=os.environ | settings | {"TMPDIR": folder, "OMP_NUM_THREADS": "32"},  # nproc says the latter.
            capture_output=True,
            check=False,
        ).returncode

    def test_a_run_with_no_finding_passes(self) -> None:
        self.assertEqual(self.exit_code(0, {"findings": []}), 0)

    def test_a_dropped_probe_fails(self) -> None:
        self.assertEqual(self.exit_code(1, {"findings": ["dropped (no loss): a probe"]}), 1)

    def test_a_run_without_a_report_fails(self) -> None:
        for code in 0, 1, 2, 137:
            self.assertEqual(self.exit_code(code, None), 1)
