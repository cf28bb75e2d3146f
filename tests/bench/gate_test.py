"""What bench/gate passes and what it stops."""

import json
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from comparison import rows, verdicts
from comparison.paths import BENCH
from comparison.rows import Figure
from comparison.runner import Figures
from comparison.versions import Version

TIME = Figure("seconds", "s", noise=0.03)
RATE = Figure("rate", "a second", noise=0.03, higher_is_better=True)


class VerdictTest(unittest.TestCase):
    def test_a_clear_change_counts_in_the_figures_own_direction(self) -> None:
        low, high = [1.0, 1.01, 1.02], [1.1, 1.11, 1.12]
        self.assertEqual(verdicts.verdict(TIME, low, high), verdicts.LOSS)
        self.assertEqual(verdicts.verdict(TIME, high, low), verdicts.GAIN)
        self.assertEqual(verdicts.verdict(RATE, high, low), verdicts.LOSS)

    def test_small_overlapping_or_too_few_runs_show_nothing(self) -> None:
        self.assertEqual(verdicts.verdict(TIME, [1, 1, 1], [1.02, 1.02, 1.02]), "")
        self.assertEqual(verdicts.verdict(TIME, [1, 1, 1.3], [1.2, 1.2, 1.2]), "")
        self.assertEqual(verdicts.verdict(TIME, [1, 1], [2, 2]), "")

    def test_every_row_of_the_plan_has_one_command(self) -> None:
        for row in rows.load("*"):
            self.assertNotEqual("--case" in row.bench, bool(row.program and row.job), row.name)

    def test_the_loss_is_set_against_that_of_the_best_peer(self) -> None:
        (row,) = rows.load("cg-8x4")
        record = verdicts.Record(floors={row.name: {"floor_seconds": 1}})
        record.add("new", row, {"seconds": 1.5, "digest": "01"})
        record.add_peer("slow", row, {"seconds": 5, "digest": "01"})
        record.add_peer("quick", row, {"seconds": 3, "digest": "01"})
        self.assertIn("|cg-8x4|1.50|3.00 quick, 5.00 slow|0.25|", verdicts.report(record, [row]))
        record.add_peer("wrong", row, {"seconds": 1, "digest": "02"})
        self.assertEqual(record.fault(row), "the digests differ")

    def test_a_rate_counts_as_the_time_for_one_record(self) -> None:
        (row,) = rows.load("fat-50us")
        record = verdicts.Record(floors={row.name: {"floor_records_per_s": 600e3}})
        record.add("new", row, {"records_per_s": 300e3})
        record.add_peer("slow", row, {"records_per_s": 100e3})
        record.add_peer("quick", row, {"records_per_s": 200e3})
        self.assertIn("|fat-50us|300|200 quick, 100 slow|0.50|", verdicts.report(record, [row]))

    def test_only_an_earlier_version_may_lack_a_case(self) -> None:
        (row,) = rows.load("popular-tiles")
        lacking = {"error": "landfall: graph has no case 'popular-tiles-8x4'"}
        record = verdicts.Record()
        record.add("old", row, dict(lacking))
        record.add("old", row, {"error": "Run with --help for more information. exit code 105"})
        record.add("new", row, {"seconds": 1.5})
        self.assertEqual(record.fault(row), "")
        self.assertIn("1.50", verdicts.report(record, [row]))
        record.add("new", row, dict(lacking))
        self.assertIn("has no case", record.fault(row))


class CommandTest(unittest.TestCase):
    """Runs the command on versions whose `landfall` only prints given figures."""

    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def version(self, name: str, figures: Figures, exit_code: int = 0) -> str:
        version = Version(self.folder / name)
        (version.source / "include/landfall").mkdir(parents=True)
        version.programs.mkdir(parents=True)
        output = json.dumps(figures | {"cases": {"cg-8x4": figures}})
        command = version.programs / "landfall"
        command.write_text(f"#!/bin/sh\necho '{output}'\nexit {exit_code}\n")
        command.chmod(0o755)
        return str(version.source)

    def gate(self, *arguments: str, row: str = "cg-8x4") -> tuple[int, str]:
        command = [sys.executable, "-B", str(BENCH / "gate"), "--no-build", "--no-floors"]
        command += ["--rows", row, *arguments]
        ended = subprocess.run(command, capture_output=True, text=True, check=False)
        lines = (ended.stdout or ended.stderr).splitlines()
        return ended.returncode, [line for line in lines if "Cores lost" not in line][-1]

    def test_a_loss_fails_and_a_gain_passes(self) -> None:
        quick, slow = self.version("a", {"seconds": 1}), self.version("b", {"seconds": 2})
        self.assertEqual(
            self.gate(quick, slow), (1, "|cg-8x4, s|1.00 1.00|2.00 2.00|-|+100% LOSS|")
        )
        self.assertEqual(self.gate(slow, quick)[0], 0)

    def test_single_passes_add_up_to_a_verdict(self) -> None:
        both = [self.version("a", {"seconds": 1}), self.version("b", {"seconds": 2})]
        record = str(self.folder / "record.json")
        codes = [self.gate(each, "--runs", "1", "--record", record)[0] for each in both * 3]
        self.assertEqual(codes, [0, 0, 0, 0, 0, 1])

    def test_another_digest_fails_however_quick(self) -> None:
        old = self.version("a", {"seconds": 2, "digest": "01"})
        new = self.version("b", {"seconds": 1, "digest": "02"})
        self.assertEqual(self.gate(old, new), (1, "FAILED cg-8x4: the digests differ"))

    def test_another_residual_fails(self) -> None:
        old = self.version("a", {"iteration_us": 1, "residual": 0.5})
        new = self.version("b", {"iteration_us": 1, "residual": 0.5001})
        self.assertIn("residuals differ", self.gate(old, new, row="lsqr-small")[1])

    def test_a_job_that_fails_after_printing_its_figures_fails(self) -> None:
        broken = self.version("a", {"seconds": 1}, exit_code=3)
        self.assertEqual(self.gate(broken), (1, "FAILED cg-8x4: exit code 3"))

    def test_an_unknown_version_is_named(self) -> None:
        code, message = self.gate("no-such-thing")
        self.assertEqual(code, 2)
        self.assertIn("'no-such-thing' is neither a commit nor a folder", message)


if __name__ == "__main__":
    unittest.main()
