"""The tables of the performance page and of the README."""

import re

from comparison.figures import Case, Entry, Figures, Group, Reading
from comparison.plan import LANDFALL, PLAIN_MPI, RELEASE, RELEASE_NAME
from comparison.text import number, table

COOPERATING = "landfall-cooperating"
FIRST_COMMIT = "earlier-first"
COLUMNS = {
    "Cooperating": COOPERATING,
    RELEASE_NAME: RELEASE,
    "First commit": FIRST_COMMIT,
    "`MPI_Testsome`": PLAIN_MPI,
}


def cell(entry: Entry | None, with_range: bool = False) -> str:
    if entry is None:
        return ""
    text = number(entry.median) if entry.runs else "failed"
    if len(entry.runs) > 1 and with_range:
        text += f" ({number(min(entry.runs))}–{number(max(entry.runs))})"
    if "gbit" in entry.kept:
        text += f" at {entry.kept['gbit']:.1f}"
    if entry.runs and "failed" in entry.kept:
        text += f", {entry.kept['failed']:g} failed"
    return text


def floor_cell(case: Case) -> str:
    rate = case.entries[LANDFALL].kept.get("tcp")
    return cell(Entry("", [case.floor], {"gbit": rate} if rate else {})) if case.floor else ""


def loss_cell(case: Case) -> str:
    """Landfall's time beyond the floor, as a share of the best peer's."""
    ours, peer, floor = case.get(LANDFALL), case.best_peer(), case.floor
    if case.scenario != "graph" or not (ours and peer and floor and peer.median > floor):
        return ""
    return f"{(ours.median - floor) / (peer.median - floor):.2f}"


def peer_cell(case: Case) -> str:
    """The best peer and, if that one never sleeps, the best that does."""
    peers = {e.setup: e for e in (case.best_peer(), case.best_peer("*-sleep*")) if e}
    return ", ".join(f"{cell(entry)} {setup}" for setup, entry in peers.items())


def natural_order(name: str) -> str:
    """A key that puts 16k before 1m, and 7 before 31."""
    name = re.sub(r"(\d+)m\b", r"\g<1>000k", name)
    return re.sub(r"\d+", lambda digits: digits[0].zfill(6), name)


def case_table(
    name: str, figures: Figures, readings: dict[str, Reading], groups: list[Group]
) -> str:
    """Leaves out the cases and the columns that have no figures."""
    keys = [(g.scenario, case) for g in groups if g.table == name for case in g.cases]
    cases = [figures.cases[key] for key in keys if key in figures.cases]
    if name == "patterns":
        cases.sort(key=lambda case: natural_order(case.name))
    mixed = len({case.scenario for case in cases}) > 1

    def title(case: Case) -> str:
        unit = readings[case.scenario].unit
        return f"`{case.scenario} {case.name}`, {unit}" if mixed else f"`{case.name}`"

    columns = {
        "Case": [title(case) for case in cases],
        "Floor": [floor_cell(case) for case in cases],
        "Landfall": [cell(case.entries[LANDFALL], with_range=True) for case in cases],
        **{head: [cell(c.entries.get(setup)) for c in cases] for head, setup in COLUMNS.items()},
        "Best peer": [peer_cell(case) for case in cases],
        "Share of its loss": [loss_cell(case) for case in cases],
    }
    columns = {head: cells for head, cells in columns.items() if any(cells)}
    return table(list(columns), [list(row) for row in zip(*columns.values(), strict=True)])


# The title, scenario and case of each row, and a kept figure if not the case's own.
README_ROWS = [
    ("Seismic graph on 8 ranks of 4 cores, s", "graph", "seismic-8x4-long", ""),
    ("The same on 2 ranks of 16 cores, s", "graph", "seismic-2x16-long", ""),
    ("Record p99 in the first of those, us", "graph", "seismic-8x4-long", "p99"),
    ("Record p99 under tiles, with all 16 cores busy, us", "tiles", "1x10g-16-busy", ""),
    ("The same with two cores reserved, us", "tiles", "1x10g-16-reserved", ""),
    ("Conjugate gradients on 8 ranks of 4 cores, s", "graph", "cg-8x4", ""),
    ("A chain of 10,000 records, s", "graph", "record-chain", ""),
    ("A chain of 2,000 blocks of 200 KiB, s", "graph", "block-chain-200k", ""),
    ("Records a second from one sender (more is better)", "rate", "1k", ""),
]


def readme_table(figures: Figures) -> str:
    rows = []
    for title, scenario, name, kept in README_ROWS:
        case = figures.cases.get((scenario, name), Case(scenario, name))
        entries = [case.get(LANDFALL), case.get(RELEASE), case.get(PLAIN_MPI), case.best_peer()]
        values = [e and (e.kept.get(kept) if kept else e.median) for e in entries]
        rows.append([title, *map(number, values)])
    return table(["", "Landfall", RELEASE_NAME, "`MPI_Testsome` loop", "Best tuned peer"], rows)
