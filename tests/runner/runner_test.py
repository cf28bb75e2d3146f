"""The runner must take no failure for a pass, and must make no test easier."""

import os
import tempfile
import unittest
from pathlib import Path

from . import fault_scripts, suites
from .jobs import Job, execute
from .sizes import Sizes

BEGUN = "[==========] Running 1 test from 1 test suite.\n"
ENDED = "[==========] 1 test from 1 test suite ran. (0 ms total)\n"
SKIPPED = "[  SKIPPED ] Suite.Name\n"


def job_with_label(label: str) -> Job:
    properties = {"LABELS": [label], "WORKING_DIRECTORY": "."}
    listed = [{"name": name, "value": value} for name, value in properties.items()]
    return suites.as_job("release", {"name": "Suite.Name", "properties": listed}, Sizes(), [])


class Verdicts(unittest.TestCase):
    def test_of_a_suite(self) -> None:
        for code, output, expected in [
            (0, BEGUN + ENDED, "passed"),
            (0, BEGUN + SKIPPED + ENDED, "skipped"),
            (1, BEGUN + ENDED, "failed"),
            (66, BEGUN + SKIPPED + ENDED, "failed"),
            (0, BEGUN, "failed"),
            (0, BEGUN + SKIPPED, "failed"),
        ]:
            verdict = suites.judge({"SKIP_REGULAR_EXPRESSION": ["SKIPPED"]}, code, output)
            self.assertEqual(verdict.counts_as, expected, (code, output))

    def test_of_a_fault_script(self) -> None:
        known = {"Known issue": "late"}
        for marks, code, output, expected in [
            ({}, 0, "OK: in time", "holds"),
            ({}, 0, "", "BROKEN"),
            ({}, 1, "BUG: late", "FAILS"),
            (known, 0, "OK: in time", "absent"),
            (known, 0, "", "BROKEN"),
            (known, 1, "BUG: late", "known"),
            (known, 1, "BUG: wrong", "FAILS"),
            (known, 2, "HARNESS: late", "BROKEN"),
        ]:
            self.assertEqual(fault_scripts.judge(marks, code, output).word, expected, output)

    def test_of_a_crash_and_a_hang(self) -> None:
        for script, timeout in [("kill -s KILL $$", 60), ("exec sleep 60", 0.1)]:
            job = Job("step", "", ["sh", "-c", script], cores=1, seconds=0, timeout=timeout)
            with tempfile.TemporaryDirectory() as scratch:
                outcome = execute(job, sorted(os.sched_getaffinity(0)), Path(scratch))
            self.assertEqual(outcome.verdict.counts_as, "failed", script)


class Workloads(unittest.TestCase):
    def test_started_programs_keep_their_movers(self) -> None:
        self.assertEqual(job_with_label("launch").environment["LANDFALL_PROGRESS_THREADS"], "5")

    def test_examples_keep_their_workers(self) -> None:
        self.assertEqual(job_with_label("examples").cores, 4)


if __name__ == "__main__":
    unittest.main()
