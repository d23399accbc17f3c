"""docs/api.md and docs/formats.md, sentence by sentence, with plain HTTP on a lab without faults."""

import io
import unittest

from . import case, test_bad_input, test_changes, test_commits, test_forwarding, test_fragments
from . import test_matches, test_peering, test_queue, test_reads, test_towards


def holds(lab):
    case.Case.connect(lab)
    modules = [test_commits, test_changes, test_reads, test_bad_input, test_forwarding]
    modules += [test_fragments, test_matches, test_peering, test_queue, test_towards]
    suite = unittest.TestSuite(map(unittest.defaultTestLoader.loadTestsFromModule, modules))
    output = io.StringIO()
    result = unittest.TextTestRunner(output).run(suite)
    passed = result.wasSuccessful()
    print(f"ok      {result.testsRun} tests of the contract" if passed else output.getvalue())
    return passed
