"""Runs the tests, or those whose names have the given words, in a network namespace from which nothing can be reached."""

import os
import signal
import subprocess
import sys
import unittest

from ..runner.process import SKIPPED

# Debian's packages are for Debian's Python.
PYTHON = "/usr/bin/python3"
INSIDE = "HITLESS_NEUTRON_TEST"


def enter() -> None:
    if subprocess.run(["unshare", "--net", PYTHON, "-c", "import neutron"]).returncode != 0:
        print("it needs root, and the packages of scripts/install-test-packages")
        sys.exit(1 if os.environ.get("CI") == "true" else SKIPPED)
    environment = {name: value for name, value in os.environ.items() if "proxy" not in name.lower() and name[:3] != "OS_"}
    environment |= {INSIDE: "1", "PATH": f"{os.environ['PATH']}:/usr/sbin:/sbin"}
    os.execvpe("unshare", ["unshare", "--net", PYTHON, "-B", "-u", "-m", __package__, *sys.argv[1:]], environment)


if INSIDE not in os.environ:
    enter()
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
signal.signal(signal.SIGTERM, signal.default_int_handler)
try:
    wanted = [f"-k{word}" for word in sys.argv[1:]]
    unittest.main(None, argv=["neutron", "discover", "-v", "-s", os.path.dirname(__file__), "-t", ".", *wanted], warnings="ignore")
finally:
    unittest.case.doModuleCleanups()
