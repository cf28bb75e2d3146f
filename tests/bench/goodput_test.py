"""The week's model, on weeks that can be worked out by hand."""

import dataclasses
import random
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from comparison.paths import BENCH
from week.model import WEEK, Costs, Event, Job, Kind, World

WORLD = World(
    hosts=1000,
    failures=0,
    rack_failures=0,
    rack_hosts=40,
    slow_hosts=0,
    slowdown=3,
    spares=1,
    refill=340,
    parts=16,
)
COSTS = Costs(
    hold=0,
    save=10,
    notice_a_loss=8,
    restore=20,
    drain_save=30,
    drain_restore=15,
    slow_host=90,
    folder=500,
)


def lost(*events: Event, world: World = WORLD, costs: Costs = COSTS) -> int:
    """The seconds that a job loses, if it saves every 100."""
    return round(WEEK - Job(world, costs, 100, random.Random(1)).play(list(events)))


def notice(time: float, warning: float = 120) -> Event:
    return Event(time, Kind.NOTICE, gone_at=time + warning)


class ModelTest(unittest.TestCase):
    def test_a_calm_week_loses_only_what_saves_hold_up(self) -> None:
        self.assertEqual(lost(), 0)
        self.assertEqual(lost(costs=dataclasses.replace(COSTS, hold=5)), WEEK // 20)

    def test_a_loss_goes_back_to_the_last_save_that_had_ended(self) -> None:
        self.assertEqual(lost(Event(1050, Kind.LOSS)), 50 + 8 + 20)
        self.assertEqual(lost(Event(1005, Kind.LOSS)), 105 + 8 + 20)

    def test_a_drain_loses_no_work_and_serves_all_that_have_waited_for_it(self) -> None:
        self.assertEqual(lost(notice(1050)), 45)
        self.assertEqual(lost(notice(1050), notice(1060), notice(1070)), 90)

    def test_too_short_a_notice_is_a_loss(self) -> None:
        self.assertEqual(lost(notice(1050, warning=25)), 75 + 8 + 20)

    def test_a_loss_during_a_drains_save_costs_that_save(self) -> None:
        self.assertEqual(lost(notice(1050), Event(1060, Kind.LOSS)), 60 + 8 + 20 + 45)

    def test_a_slow_host_costs_its_time_and_a_drain(self) -> None:
        self.assertEqual(lost(Event(1000, Kind.SLOW_HOST)), 60 + 45)

    def test_without_a_spare_the_job_is_slower_until_it_has_grown_again(self) -> None:
        self.assertEqual(lost(notice(1050), world=dataclasses.replace(WORLD, spares=0)), 20 + 90)

    def test_both_copies_go_only_with_scattered_hosts_and_then_the_folder_counts(self) -> None:
        self.assertEqual(lost(Event(1050, Kind.LOSS, 500, in_one_rack=True)), 50 + 28)
        self.assertEqual(lost(Event(1050, Kind.LOSS, 500)), 950 + 28 + 500)
        # The drain has ended the first write.
        self.assertEqual(lost(notice(550), Event(1050, Kind.LOSS, 500)), 1050 + 28)


class ProgramTest(unittest.TestCase):
    def goodput(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [sys.executable, "-B", str(BENCH / "goodput"), "--weeks=1", *arguments]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def test_it_prints_a_share_for_each_job(self) -> None:
        self.assertRegex(self.goodput().stdout, r"4,096 spot \|\n.*\n\| All( \| \d+\.\d%){4} \|\n")

    def test_it_names_a_missing_input(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            path = Path(folder) / "week.toml"
            path.write_text((BENCH / "week.toml").read_text().replace("\ntake_up", "\n# take_up"))
            result = self.goodput(str(path))
        self.assertEqual(result.returncode, 2)
        self.assertIn("lacks 'take_up'", result.stderr)


if __name__ == "__main__":
    unittest.main()
