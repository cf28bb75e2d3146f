"""One chart for each scenario: a row for each case, a mark for each system."""

from pathlib import Path

import matplotlib as mpl
from matplotlib.figure import Figure
from matplotlib.ticker import FuncFormatter

from comparison.plan import LANDFALL, PLAIN_MPI, Scenario
from comparison.results import Comparison
from comparison.text import number

# Legend, pattern of set-ups, colour and marker. The colours suit colour-blind readers.
SERIES = [
    ("Landfall", LANDFALL, "#0072b2", "o"),
    ("Open MPI, tuned", "mpi-*", "#d55e00", "s"),
    ("UCX, tuned", "ucx-*", "#009e73", "D"),
    ("ZeroMQ, tuned", "zeromq-*", "#cc79a7", "^"),
    ("MPI_Testsome loop", PLAIN_MPI, "#777777", "x"),
]
LOGARITHMIC_FROM_RATIO = 20


def negated_reciprocal(value: float) -> float:
    return -1 / (value + 1e-9)  # Matplotlib also asks about zero.


def draw(scenario: Scenario, comparison: Comparison, path: Path) -> None:
    cases = [case for case in comparison.cases if scenario.has_peers(case)]
    figure = Figure(figsize=(8, 1.5 + 0.42 * len(cases)), layout="constrained")
    axes = figure.subplots()
    drawn: list[float] = []
    for place, (legend, pattern, colour, marker) in enumerate(SERIES):
        for row, case in enumerate(cases):
            result = comparison.cases[case]
            setup = LANDFALL if pattern == LANDFALL else comparison.best_peer(case, pattern)
            if setup and (runs := result.runs[setup]):
                height = row + (place - 2) * 0.14
                axes.plot([min(runs), max(runs)], [height] * 2, color=colour, linewidth=1)
                axes.plot(result.median(setup), height, marker, color=colour, label=legend)
                legend = "_in the legend already"
                drawn += runs

    if scenario.metric == "times_bound":
        # Even in the share of the run that is lost, so that one slow system hides no close race.
        axes.set_xlim(0.98, 1.5 * max(drawn, default=1))
        axes.set_xscale("function", functions=(negated_reciprocal, negated_reciprocal))
        axes.set_xticks([1, 1.1, 1.2, 1.3, 1.5, 2, 3, 8])
    elif drawn and max(drawn) > LOGARITHMIC_FROM_RATIO * min(drawn) > 0:
        axes.set_xscale("log")
    else:
        axes.set_xlim(left=0)
    axes.xaxis.set_major_formatter(FuncFormatter(lambda value, _: number(value)))
    axes.set_yticks(range(len(cases)), cases)
    axes.set_ylim(len(cases) - 0.5, -0.5)
    better = "higher" if comparison.higher_is_better else "lower"
    axes.set_xlabel(f"{scenario.label} ({better} is better; median and range)")
    axes.grid(axis="x", color="#e5e5e5")
    for row in range(1, len(cases), 2):
        axes.axhspan(row - 0.5, row + 0.5, color="#f4f4f4", zorder=0)
    axes.legend(loc="lower center", bbox_to_anchor=(0.45, 1), ncols=5, frameon=False, fontsize=8)
    # Fixed ids and no date, so that the same results give the same file.
    with mpl.rc_context({"svg.fonttype": "none", "svg.hashsalt": "landfall"}):
        figure.savefig(path, metadata={"Date": None})
