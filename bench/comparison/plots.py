"""The performance page's chart: a row for each graph, a mark for each system."""

from collections.abc import Callable
from pathlib import Path

import matplotlib as mpl
from matplotlib.figure import Figure
from matplotlib.ticker import NullLocator

from comparison.figures import Case, Entry, Figures
from comparison.page import natural_order
from comparison.plan import LANDFALL, PLAIN_MPI, fits

# Legend, entry, colour and marker. The colours suit colour-blind readers.
SERIES: list[tuple[str, Callable[[Case], Entry | None], str, str]] = [
    ("Landfall", lambda case: case.get(LANDFALL), "#0072b2", "o"),
    ("Best other library", lambda case: case.best_peer(), "#d55e00", "D"),
    ("MPI_Testsome loop", lambda case: case.get(PLAIN_MPI), "#777777", "x"),
]
# Variants of a pattern would crowd out the graphs.
LEFT_OUT = ["*-2ms", "block-chain-??k", "block-chain-?m", "open-chain", "incast-2", "*-flows"]
TICKS = [1, 1.1, 1.2, 1.3, 1.5, 2, 3, 8]


def negated_reciprocal(value: float) -> float:
    return -1 / (value + 1e-9)  # Matplotlib also asks about zero.


def draw(figures: Figures, path: Path) -> None:
    graphs = [case for case in figures.cases.values() if case.scenario == "graph"]
    cases = [case for case in graphs if case.floor and not fits(case.name, LEFT_OUT)]
    cases.sort(
        key=lambda case: (
            (0, "") if fits(case.name, ["*-[0-9]x[0-9]*"]) else (1, natural_order(case.name))
        )
    )
    figure = Figure(figsize=(8, 1.2 + 0.26 * len(cases)), layout="constrained")
    axes = figure.subplots()
    for place, (legend, entry_of, colour, marker) in enumerate(SERIES):
        for row, case in enumerate(cases):
            if entry := entry_of(case):
                floor = case.entries[LANDFALL].kept["floor"]
                height = row + (place - 1) * 0.15
                ends = [min(entry.runs) / floor, max(entry.runs) / floor]
                axes.plot(ends, [height] * 2, color=colour, linewidth=1)
                axes.plot(entry.median / floor, height, marker, color=colour, label=legend, ms=5)
                legend = "_in the legend already"

    # Even in the share of the run that is lost, so that one slow system hides no close race.
    axes.set_xlim(0.98, max(12, axes.get_xlim()[1]))
    axes.set_xscale("function", functions=(negated_reciprocal, negated_reciprocal))
    axes.set_xticks(TICKS, map(str, TICKS))
    axes.xaxis.set_minor_locator(NullLocator())
    axes.set_yticks(range(len(cases)), [case.name.removesuffix("-long") for case in cases])
    axes.set_ylim(len(cases) - 0.5, -0.5)
    axes.set_xlabel("Run time over the floor (lower is better; median and range)")
    axes.grid(axis="x", color="#e5e5e5")
    for row in range(1, len(cases), 2):
        axes.axhspan(row - 0.5, row + 0.5, color="#f4f4f4", zorder=0)
    axes.legend(loc="lower center", bbox_to_anchor=(0.45, 1), ncols=4, frameon=False, fontsize=9)
    # Fixed ids and no date, so that the same results give the same file.
    with mpl.rc_context({"svg.fonttype": "none", "svg.hashsalt": "landfall"}):
        figure.savefig(path, metadata={"Date": None})
