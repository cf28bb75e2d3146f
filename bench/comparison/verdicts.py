"""What the runs of bench/gate show: wrong answers, gains and losses, and the table of them."""

import math
import re
import statistics
from dataclasses import dataclass, field
from pathlib import Path

from comparison import text
from comparison.rows import Figure, Row
from comparison.runner import OTHERS_CORES, STOLEN_CORES, Figures

LOSS, GAIN = "LOSS", "gain"
FEWEST_RUNS = 3
# Of all pairs of an old and a new run, this share must agree: 9 of 9, or 23 of 25.
AGREEING_PAIRS = 0.9
# LSQR amplifies the rounding of a sum whose order may differ between versions.
RESIDUAL_TOLERANCE = 1e-7
# How a version refuses a row whose case, or whose whole scenario, came after it.
TOO_OLD = re.compile("has no case|Run with --help")


def verdict(figure: Figure, old: list[float], new: list[float]) -> str:
    """LOSS or GAIN if the medians differ beyond the noise and the runs hardly overlap."""
    if min(len(old), len(new)) < FEWEST_RUNS:
        return ""

    def exceeds(high: list[float], low: list[float]) -> bool:
        pairs = [one > other for one in high for other in low]
        is_far = statistics.median(high) > statistics.median(low) * (1 + figure.noise)
        return is_far and statistics.mean(pairs) >= AGREEING_PAIRS

    rose, fell = (GAIN, LOSS) if figure.higher_is_better else (LOSS, GAIN)
    return rose if exceeds(new, old) else fell if exceeds(old, new) else ""


def values(runs: list[Figures], key: str) -> list[float]:
    return [run[key] for run in runs if run.get(key) is not None]


@dataclass
class Record:
    """Every run so far. The first version is the old one, and the last the new one."""

    runs: dict[str, dict[str, list[Figures]]] = field(default_factory=dict)  # By version and row.
    floors: dict[str, Figures] = field(default_factory=dict)  # By row.
    peers: dict[str, dict[str, list[Figures]]] = field(default_factory=dict)  # By row and set-up.

    def add(self, version: str, row: Row, figures: Figures) -> None:
        self.runs.setdefault(version, {}).setdefault(row.name, []).append(figures)

    def add_peer(self, setup: str, row: Row, figures: Figures) -> None:
        self.peers.setdefault(row.name, {}).setdefault(setup, []).append(figures)

    def sides(self, row: Row) -> list[list[Figures]]:
        return [rows.get(row.name, []) for rows in self.runs.values()]

    def floor_runs(self, row: Row) -> list[Figures]:
        return [self.floors[row.name]] if row.name in self.floors else []

    def fault(self, row: Row) -> str:
        """Why the row's runs cannot be trusted, if one failed or their answers differ."""
        *earlier, last = self.sides(row) or [[]]
        timed = [r for side in earlier for r in side if not TOO_OLD.search(str(r.get("error")))]
        timed += last
        peers = [run for runs in self.peers.get(row.name, {}).values() for run in runs]
        runs = timed + self.floor_runs(row) + peers
        if errors := [run["error"] for run in runs if "error" in run]:
            return str(errors[0])
        for figure in row.figures:
            if len(values(timed, figure.key)) < len(timed):
                return f"a run gave no {figure.key}"
        if len(set(values(runs, "digest"))) > 1:
            return "the digests differ"
        residuals = values(runs, "residual")
        if not all(math.isclose(r, residuals[0], rel_tol=RESIDUAL_TOLERANCE) for r in residuals):
            return "the residuals differ"
        return ""

    def verdict(self, row: Row, figure: Figure) -> str:
        sides = self.sides(row)
        return verdict(figure, values(sides[0], figure.key), values(sides[-1], figure.key))

    def has_lost(self, row: Row) -> bool:
        return any(self.verdict(row, figure) == LOSS for figure in row.figures)

    def passes(self, rows: list[Row]) -> bool:
        return not any(self.fault(row) or self.has_lost(row) for row in rows)


def cells(record: Record, row: Row, figure: Figure) -> list[str]:
    def scaled(runs: list[Figures], key: str) -> list[float]:
        return [value * figure.scale for value in values(runs, key)]

    def median_and_worst(runs: list[float]) -> str:
        worst = min if figure.higher_is_better else max
        return text.median(runs) + (f" {text.number(worst(runs))}" if len(runs) > 1 else "")

    sides = [scaled(runs, figure.key) for runs in record.sides(row)]
    floor = scaled(record.floor_runs(row) or record.sides(row)[-1], figure.floor)
    change = ""
    if len(sides) > 1 and sides[0] and sides[-1] and (old := statistics.median(sides[0])):
        change = f"{statistics.median(sides[-1]) / old - 1:+.0%} {record.verdict(row, figure)}"
    label = f"{row.name}, {figure.unit}" if figure is row.figures[0] else f"its {figure.unit}"
    return [label, *map(median_and_worst, sides), text.median(floor), change.strip()]


def against_peers(record: Record, row: Row) -> list[str]:
    """The last version's figure, each peer's, and its loss as a share of the best peer's."""
    figure = row.figures[0]

    def median(runs: list[Figures], key: str = figure.key) -> float:
        return statistics.median(values(runs, key) or [math.nan]) * figure.scale

    def time(value: float) -> float:
        return 1 / value if figure.higher_is_better else value

    peers = [(median(runs), setup) for setup, runs in record.peers[row.name].items()]
    peers.sort(key=lambda peer: time(peer[0]))
    own = median(record.sides(row)[-1])
    best, floor = time(peers[0][0]), time(median(record.floor_runs(row), figure.floor))
    share = f"{(time(own) - floor) / (best - floor):.2f}" if best > floor else "-"
    listed = ", ".join(f"{text.number(value)} {setup}" for value, setup in peers)
    return [row.name, text.number(own), listed, share]


def disturbance(record: Record, rows: list[Row]) -> str:
    runs = [run for row in rows for side in record.sides(row) for run in side]
    others, stolen = (sum(values(runs, key)) / len(runs) for key in (OTHERS_CORES, STOLEN_CORES))
    return f"Cores lost: {others:.1f} to other programs, {stolen:.1f} to the hypervisor"


def report(record: Record, rows: list[Row]) -> str:
    heads = ["Median, worst", *(Path(version).name for version in record.runs), "Floor", "Change"]
    table = text.table(heads, [cells(record, row, each) for row in rows for each in row.figures])
    compared = [row for row in rows if row.name in record.peers and not record.fault(row)]
    if compared:
        heads = ["Median", "Landfall", "Peers", "Loss over the best one's"]
        table += "\n\n" + text.table(heads, [against_peers(record, row) for row in compared])
    faults = [f"FAILED {row.name}: {fault}" for row in rows if (fault := record.fault(row))]
    return "\n".join([table, disturbance(record, rows), *faults])
