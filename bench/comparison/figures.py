"""The figures of the performance page: what to measure, and the text file that holds them.

The file is lines of text, so that the output of several runs can simply be joined:

    # commit, machine
    [SCENARIO CASE]
    SET-UP RUN RUN RUN NAME=MEDIAN... failed=COUNT
"""

import statistics
import tomllib
from collections.abc import Iterator
from dataclasses import dataclass, field, replace

from comparison import contest, plan, results, runner
from comparison.paths import FIGURES_PLAN
from comparison.plan import LANDFALL, Scenario, fits, is_peer
from comparison.rows import BASELINES, NO_BASELINES


@dataclass
class Reading:
    """How the page reads a scenario. figures.toml explains the fields."""

    unit: str
    figure: str = ""
    keep: dict[str, str] = field(default_factory=dict)
    floors: dict[str, str] = field(default_factory=dict)


@dataclass
class Group:
    part: int
    table: str
    scenario: str
    cases: list[str]
    beside: list[str] = field(default_factory=list)
    floor: str = ""
    main: list[str] = field(default_factory=list)


@dataclass
class Entry:
    """One system's runs of one case."""

    setup: str
    runs: list[float]
    kept: dict[str, float]

    @property
    def median(self) -> float:
        return statistics.median(self.runs)

    def line(self) -> str:
        kept = (f"{name}={value:g}" for name, value in self.kept.items())
        return " ".join([self.setup, *(f"{run:g}" for run in self.runs), *kept])


@dataclass
class Case:
    scenario: str
    name: str
    measured: str = ""
    entries: dict[str, Entry] = field(default_factory=dict)

    def get(self, setup: str) -> Entry | None:
        entry = self.entries.get(setup)
        return entry if entry and entry.runs else None

    @property
    def floor(self) -> float | None:
        return self.entries[LANDFALL].kept.get("floor") if LANDFALL in self.entries else None

    def best_peer(self, pattern: str = "*") -> Entry | None:
        peers = [e for s, e in self.entries.items() if e.runs and is_peer(s) and fits(s, [pattern])]
        best = max if self.scenario in ("fat", "rate", "bulk") else min
        return best(peers, key=lambda entry: entry.median, default=None)


@dataclass
class Figures:
    cases: dict[tuple[str, str], Case] = field(default_factory=dict)


def load_plan() -> tuple[dict[str, Reading], list[Group]]:
    tables = tomllib.loads(FIGURES_PLAN.read_text())
    readings = {name: Reading(**each) for name, each in tables["scenarios"].items()}
    return readings, [Group(**each) for each in tables["groups"]]


def parse(text: str) -> Figures:
    """A case that appears again replaces the earlier one."""
    figures = Figures()
    case = None
    measured = ""
    for number, line in enumerate(map(str.strip, text.splitlines()), 1):
        try:
            if line.startswith("#"):
                measured = line.lstrip("# ")
            elif line.startswith("["):
                scenario, name = line.strip("[]").split()
                case = figures.cases[scenario, name] = Case(scenario, name, measured)
            elif line and case:
                setup, *words = line.split()
                pairs = (word.split("=") for word in words if "=" in word)
                runs = [float(word) for word in words if "=" not in word]
                case.entries[setup] = Entry(setup, runs, {k: float(v) for k, v in pairs})
            elif line:
                raise ValueError("it belongs to no case")
        except ValueError as error:
            raise ValueError(f"line {number} of the figures, '{line}': {error}") from error
    return figures


def rivals(scenario: Scenario, case: str, patterns: list[str]) -> list[str]:
    # A longer run of a graph is not tuned afresh.
    trials = results.load_trials(scenario.name).get(case.removesuffix("-long"), results.Trials())
    setups: list[str] = []
    for pattern in patterns:
        if "*" in pattern:
            setups += list(contest.costs(scenario, trials, pattern))[:1]
        elif not is_peer(pattern) or pattern in scenario.setups_for(case):
            setups.append(pattern)
    return list(dict.fromkeys(setups))


def floors(scenario: Scenario, case: str, group: Group, reading: Reading) -> dict[str, float]:
    command = replace(scenario, options=f"{BASELINES} {group.floor}").command(LANDFALL, case)
    run = runner.run(command, case, scenario.time_limit)
    return pick(run, reading.floors)


def pick(run: runner.Figures, keys: dict[str, str]) -> dict[str, float]:
    return {name: run[key] for name, key in keys.items() if run.get(key)}


def measure(group: Group, reading: Reading, cases: list[str], runs: int) -> Iterator[str]:
    """Runs the cases, and yields the lines of the file."""
    scenario = plan.load(group.scenario)
    scenario = replace(
        scenario, metric=reading.figure or scenario.metric, alone=[], options=NO_BASELINES
    )
    for case in cases:
        result = contest.alternate(scenario, case, rivals(scenario, case, group.beside), runs)
        yield f"[{scenario.name} {case}]"
        for setup, values in result.runs.items():
            kept = pick(result.figures[setup], reading.keep)
            if scenario.name == "graph" and not case.endswith("-long"):
                kept = {}
            if setup == LANDFALL and group.floor:
                kept |= floors(scenario, case, group, reading)
            if errors := result.errors.get(setup):
                kept["failed"] = len(errors)
            yield Entry(setup, values, kept).line()
