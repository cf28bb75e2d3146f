"""The project's targets, each judged from the saved figures."""

from collections.abc import Callable
from dataclasses import dataclass

from comparison.figures import Case, Entry, Figures
from comparison.page import RELEASE
from comparison.plan import LANDFALL, fits
from comparison.text import table


class UnmeasuredError(Exception):
    """A system that the target speaks of has no figure."""


def need(entry: Entry | None) -> Entry:
    if entry is None:
        raise UnmeasuredError
    return entry


@dataclass
class Race:
    """One case, in the words that the targets use."""

    case: Case
    figures: Figures

    @property
    def ours(self) -> Entry:
        return self.case.entries[LANDFALL]

    @property
    def release(self) -> Entry:
        return need(self.case.get(RELEASE))

    @property
    def peer(self) -> Entry:
        return need(self.case.best_peer())

    @property
    def sleeper(self) -> Entry:
        return need(self.case.best_peer("*-sleep*"))

    @property
    def efficiency(self) -> float:
        return self.ours.kept["ideal"] / self.ours.median

    def loss(self, entry: Entry) -> float:
        return entry.median - self.ours.kept["ideal"]

    def packed_by_hand(self) -> Entry:
        packed = self.figures.cases.get(("swap", self.case.name.replace("runs", "packed")))
        return need(packed.get(LANDFALL) if packed else None)


GRAPHS = "*-8x4*,*-2x16*"
# A statement, its scenario and cases, and whether a case meets it.
TARGETS: list[tuple[str, str, str, Callable[[Race], bool]]] = [
    (
        "No graph slower than on the best peer",
        "graph",
        GRAPHS,
        lambda r: r.ours.median <= r.peer.median,
    ),
    (
        "Half the best peer's loss, or within 2% of ideal links",
        "graph",
        GRAPHS,
        lambda r: r.loss(r.ours) <= r.loss(r.peer) / 2 or r.efficiency >= 1 / 1.02,
    ),
    (
        "Seismic: a quarter less loss than 0.1.0",
        "graph",
        "seismic-*-long",
        lambda r: r.loss(r.ours) <= 0.75 * r.loss(r.release),
    ),
    (
        "Seismic: record p99 no higher than 0.1.0's",
        "graph",
        "seismic-*-long",
        lambda r: r.ours.kept["p99"] <= r.release.kept["p99"],
    ),
    (
        "Seismic on 2x16: 0.4 of a core for progress",
        "graph",
        "seismic-2x16-long",
        lambda r: r.ours.kept["cpu"] <= 0.4,
    ),
    (
        "Chains faster than on every sleeping peer",
        "graph",
        "*-chain*",
        lambda r: r.ours.median < r.sleeper.median,
    ),
    (
        "Chains of 200 KB twice as fast as 0.1.0",
        "graph",
        "block-chain-200k,open-chain",
        lambda r: 2 * r.ours.median <= r.release.median,
    ),
    ("Incast at 95% of the link", "graph", "incast-*", lambda r: r.efficiency >= 0.95),
    ("Fan-out at 90% of the link", "graph", "ranked-*", lambda r: r.efficiency >= 0.9),
    (
        "A busy sink and a transpose no slower than on the best peer",
        "graph",
        "busy-sink,transpose-*",
        lambda r: r.ours.median <= r.peer.median,
    ),
    (
        "Transpose within 1.25 times ideal links",
        "graph",
        "transpose-*",
        lambda r: r.efficiency >= 0.8,
    ),
    (
        "With a free core: p99 under 500 us at 95% of the link",
        "tiles",
        "*-free-core*",
        lambda r: r.ours.median < 500 and r.ours.kept["gbit"] >= 9.5,
    ),
    (
        "With every core busy: p99 under 1 ms at 90% of the link",
        "tiles",
        "*-busy*",
        lambda r: r.ours.median < 1000 and r.ours.kept["gbit"] >= 9,
    ),
    ("In both: p99 under 300 us", "tiles", "*-16-*", lambda r: r.ours.median < 300),
    ("Under 200 KB tiles: p99 under 500 us", "tiles", "8x10g-200k", lambda r: r.ours.median < 500),
    (
        "Under 256 MB tiles: p99 within 0.1.0's range, or lower",
        "tiles",
        "8x10g",
        lambda r: r.ours.median <= max(r.release.runs),
    ),
    (
        "Short runs no slower than packing by hand",
        "swap",
        "*-runs",
        lambda r: r.ours.median <= max(r.packed_by_hand().runs),
    ),
    (
        "Finer tasks than on any sleeping peer",
        "fine",
        "*",
        lambda r: r.ours.median < r.sleeper.median,
    ),
    (
        "`rate` within 0.1.0's range, or higher",
        "rate",
        "*",
        lambda r: r.ours.median >= min(r.release.runs),
    ),
    ("`bulk` likewise", "bulk", "*", lambda r: r.ours.median >= min(r.release.runs)),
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
        races = [Race(case, figures) for case in cases if fits(case.name, names.split(","))]
        rows.append([statement, outcome(races, is_met)])
    return table(["Target", "Outcome"], rows)
