"""The project's targets, each judged from the saved figures."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import TypeVar

from comparison.figures import Case, Entry, Figures
from comparison.plan import LANDFALL, fits
from comparison.text import table

Measured = TypeVar("Measured")


class UnmeasuredError(Exception):
    """A system that the target speaks of has no figure."""


def need(figure: Measured | None) -> Measured:
    if figure is None:
        raise UnmeasuredError
    return figure


@dataclass
class Race:
    """One case, in the words that the targets use."""

    case: Case

    @property
    def ours(self) -> Entry:
        return self.case.entries[LANDFALL]

    @property
    def floor(self) -> float:
        return need(self.case.floor)

    @property
    def peer(self) -> float:
        return need(self.case.best_peer()).median

    @property
    def sleeper(self) -> float:
        return need(self.case.best_peer("*-sleep*")).median

    def is_prompt(self, microseconds: float) -> bool:
        fills_the_link = self.ours.kept["gbit"] >= 0.95 * need(self.ours.kept.get("tcp"))
        return fills_the_link and self.ours.median <= max(microseconds, 1.5 * self.floor)


SEISMIC = "seismic-*-long"
SOLVERS = "cg-*,multigrid-*,halo-*,sweep-*"
# A statement, its scenario and cases, and whether a case meets it.
TARGETS: list[tuple[str, str, str, Callable[[Race], bool]]] = [
    ("`fat`: 225,000 records a second at 150 us", "fat", "150us", lambda r: r.ours.median >= 225e3),
    ("560,000 at 50 us", "fat", "50us", lambda r: r.ours.median >= 560e3),
    ("200,000 with 64 neighbours", "fat", "64-peers", lambda r: r.ours.median >= 200e3),
    ("195,000 beside tiles", "fat", "tiles", lambda r: r.ours.median >= 195e3),
    (
        "Seismic within 1.05 times the floor",
        "graph",
        SEISMIC,
        lambda r: r.ours.median <= 1.05 * r.floor,
    ),
    (
        "Graphs lose half as much as on the best other library, or are within 3% of the floor",
        "graph",
        "*-8x4*,*-2x16*",
        lambda r: r.ours.median - r.floor <= max((r.peer - r.floor) / 2, 0.03 * r.floor),
    ),
    (
        "Solvers and chains ahead of every library that sleeps",
        "graph",
        f"{SOLVERS},*-chain*",
        lambda r: r.ours.median < r.sleeper,
    ),
    (
        "Under tiles at 95% of plain TCP's rate, a p99 of 300 us with reserved cores",
        "tiles",
        "*-reserved",
        lambda r: r.is_prompt(300),
    ),
    ("The same with none, and 1 ms", "tiles", "*-busy", lambda r: r.is_prompt(1000)),
    ("The same on an urgent channel, and 400 us", "tiles", "*-urgent", lambda r: r.is_prompt(400)),
    ("`rate` twice the best other library's", "rate", "*", lambda r: r.ours.median >= 2 * r.peer),
    ("`bulk` at 95% of plain TCP", "bulk", "*", lambda r: r.ours.median >= 0.95 * r.floor),
]


def outcome(races: list[Race], is_met: Callable[[Race], bool]) -> str:
    missed, judged = [], 0
    for race in races:
        try:
            if "failed" in race.ours.kept or not is_met(race):
                missed.append(race.case.name)
            judged += 1
        except UnmeasuredError:
            continue
    if not missed:
        return "Met" if judged else "Not measured"
    if len(missed) == judged:
        return "**Missed**"
    return "**Missed** on " + ", ".join(f"`{name}`" for name in missed)


def outcomes(figures: Figures) -> str:
    rows = []
    for statement, scenario, names, is_met in TARGETS:
        cases = [case for case in figures.cases.values() if case.scenario == scenario]
        races = [Race(case) for case in cases if fits(case.name, names.split(","))]
        rows.append([statement, outcome(races, is_met)])
    return table(["Target", "Outcome"], rows)
