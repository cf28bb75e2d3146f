"""The arithmetic of bench/compare, and how it takes a system that fails."""

import unittest

from comparison import contest, figures, runner, targets
from comparison.plan import Scenario
from comparison.results import CaseResult, Comparison, Trials


def comparison(higher_is_better: bool, **cases: dict[str, list[float]]) -> Comparison:
    results = {name: CaseResult(runs, {}, {}, "") for name, runs in cases.items()}
    return Comparison("any", "figure", higher_is_better, results)


class VerdictTest(unittest.TestCase):
    def test_advantage_is_over_the_best_median(self) -> None:
        runs: dict[str, list[float]] = {
            "landfall": [4, 40, 2],
            "mpi-plain": [1, 16, 17],
            "ucx-spin": [8, 8, 9],
            "zeromq-sleep": [],
        }
        lower, higher = (comparison(side, only=runs).to_json() for side in (False, True))
        self.assertEqual((lower["best_peer"], lower["advantage"]), ("ucx-spin", 2))
        self.assertEqual((higher["best_peer"], higher["advantage"]), ("mpi-plain", 0.25))

    def test_the_headline_is_the_worst_case(self) -> None:
        result = comparison(
            False, won={"landfall": [1], "ucx-spin": [3]}, lost={"landfall": [2], "ucx-spin": [1]}
        ).to_json()
        self.assertEqual((result["case"], result["advantage"]), ("lost", 0.5))

    def test_finalists_are_the_plain_loop_and_the_best_of_each_kind(self) -> None:
        trials: dict[str, list[float]] = {
            "mpi-plain": [9],
            "mpi-probe": [3],
            "mpi-hangs": [],
            "ucx-spin": [1],
            "ucx-sleep": [2],
            "ucx-sleep-slow": [5],
        }
        scenario = Scenario(
            "any", "figure", False, [], "", [], dict.fromkeys(trials, ""), {}, time_limit=1
        )
        scenario.groups = {"sleeping": "*-sleep*"}
        self.assertEqual(
            contest.finalists(scenario, Trials(trials)),
            ["mpi-plain", "mpi-probe", "ucx-spin", "ucx-sleep"],
        )


class FiguresTest(unittest.TestCase):
    SAVED = """
        [graph seismic-2x16-long]
        landfall 9 9 9 floor=1
        [graph seismic-8x4-long]
        landfall 1 1.2 1.3 floor=1
        release 0.5
        mpi-plain failed=2
        ucx-sleep 1.1 1.4 1.5
        [graph seismic-2x16-long]
        landfall 1 1.02 3 floor=1
    """

    def test_only_a_peer_with_runs_can_be_the_best(self) -> None:
        best = figures.parse(self.SAVED).cases["graph", "seismic-8x4-long"].best_peer()
        self.assertEqual(best and best.line(), "ucx-sleep 1.1 1.4 1.5")

    def test_targets_are_judged_by_the_latest_medians(self) -> None:
        outcomes = targets.outcomes(figures.parse(self.SAVED))
        self.assertIn(
            "|Seismic within 1.05 times the floor|**Missed** on `seismic-8x4-long`|", outcomes
        )
        self.assertIn("|`bulk` at 95% of plain TCP|Not measured|", outcomes)

    def test_a_faulty_line_is_named(self) -> None:
        with self.assertRaisesRegex(ValueError, "line 2"):
            figures.parse("[graph seismic-2x16-long]\nlandfall 1,2")


class RunnerTest(unittest.TestCase):
    def test_reads_nested_figures(self) -> None:
        result = runner.run(["echo", '{"cases": {"one": {"a": {"b": 2}}}}'], "one", 30)
        self.assertEqual(result["a.b"], 2)

    def test_reports_a_hang(self) -> None:
        self.assertIn("time limit", runner.run(["sleep", "600"], "one", 0.1)["error"])

    def test_reports_a_crash(self) -> None:
        result = runner.run(["sh", "-c", "echo broken >&2; exit 3"], "one", 30)
        self.assertEqual(result, {"error": "broken exit code 3"})


if __name__ == "__main__":
    unittest.main()
