"""The outcome of a comparison, and its files under bench/results."""

import json
import math
import os
import platform
import statistics
import subprocess
from dataclasses import asdict, dataclass, field
from fnmatch import fnmatchcase
from pathlib import Path
from typing import Any

from comparison.paths import RESULTS, ROOT
from comparison.plan import LANDFALL
from comparison.runner import Figures

# Beyond this, other programs decide which set-up wins.
QUIET_UP_TO_CORES = 2


@dataclass
class Trials:
    """One case's search for the best set-ups."""

    figures: dict[str, list[float]] = field(default_factory=dict)  # None for one that failed.
    others_cores: float = 0

    def settle(self, setups: list[str]) -> bool:
        """Whether these trials show which of the set-ups is best."""
        return self.figures.keys() >= set(setups) and self.others_cores <= QUIET_UP_TO_CORES


def provenance() -> str:
    """The commit and the machine."""
    commit = subprocess.run(
        ["git", "rev-parse", "--short", "HEAD"],
        cwd=ROOT,
        capture_output=True,
        text=True,
        check=False,
    ).stdout.strip()
    lines = Path("/proc/cpuinfo").read_text().splitlines()
    model = next((line.partition(": ")[2] for line in lines if "model name" in line), "")
    kernel = platform.release().partition("-")[0]
    return f"commit {commit or 'unknown'}, {os.cpu_count()} cores of {model}, Linux {kernel}"


@dataclass
class CaseResult:
    runs: dict[str, list[float]]  # Each set-up's metric, run by run.
    figures: dict[str, Figures]  # The medians of all its figures.
    errors: dict[str, list[str]]
    measured: str

    def median(self, setup: str) -> float:
        return statistics.median(self.runs[setup])


@dataclass
class Comparison:
    scenario: str
    metric: str
    higher_is_better: bool
    cases: dict[str, CaseResult] = field(default_factory=dict)

    def best_peer(self, case: str, pattern: str = "*") -> str | None:
        result = self.cases[case]
        peers = [s for s, runs in result.runs.items() if runs and s != LANDFALL]
        best = max if self.higher_is_better else min
        return best((s for s in peers if fnmatchcase(s, pattern)), key=result.median, default=None)

    def advantage(self, case: str, pattern: str = "*") -> float | None:
        """The ratio of medians to the best peer that fits `pattern`. Above 1, Landfall wins."""
        result = self.cases[case]
        peer = self.best_peer(case, pattern)
        if peer is None or not result.runs[LANDFALL]:
            return None
        ours, theirs = result.median(LANDFALL), result.median(peer)
        over, under = (ours, theirs) if self.higher_is_better else (theirs, ours)
        return round(over / under, 3) if under > 0 else None

    def landfall_failed(self) -> bool:
        return any(LANDFALL in r.errors or not r.runs[LANDFALL] for r in self.cases.values())

    def verdict(self, case: str) -> dict[str, Any]:
        return {"best_peer": self.best_peer(case), "advantage": self.advantage(case)}

    def to_json(self) -> dict[str, Any]:
        """The top-level figures are those of the case in which Landfall does worst."""
        whole: dict[str, Any] = {k: v for k, v in vars(self).items() if k != "cases"}
        if self.cases:
            worst = min(self.cases, key=lambda case: self.advantage(case) or math.inf)
            whole |= {"case": worst, "runs": self.cases[worst].runs, **self.verdict(worst)}
        cases = {case: self.verdict(case) | asdict(result) for case, result in self.cases.items()}
        return whole | {"cases": cases}


def read(path: Path) -> dict[str, Any]:
    return json.loads(path.read_text()) if path.exists() else {}


def write(path: Path, content: dict[str, Any]) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(json.dumps(content, indent=1) + "\n")


def load(scenario: str) -> Comparison | None:
    saved = read(RESULTS / f"{scenario}.json")
    if not saved:
        return None
    cases = {
        case: CaseResult(each["runs"], each["figures"], each["errors"], each["measured"])
        for case, each in saved["cases"].items()
    }
    return Comparison(scenario, saved["metric"], saved["higher_is_better"], cases)


def save(comparison: Comparison) -> None:
    """Keeps the saved cases that this comparison left out."""
    merged = load(comparison.scenario) or comparison
    merged.cases |= comparison.cases
    write(RESULTS / f"{comparison.scenario}.json", merged.to_json())


def load_trials(scenario: str) -> dict[str, Trials]:
    saved = read(RESULTS / "trials" / f"{scenario}.json")
    return {case: Trials(**each) for case, each in saved.items()}


def save_trials(scenario: str, case: str, trials: Trials) -> None:
    path = RESULTS / "trials" / f"{scenario}.json"
    write(path, read(path) | {case: asdict(trials)})
