"""The tables of the performance page and of the README."""

import re

from comparison.figures import Case, Entry, Figures, Group, Reading
from comparison.plan import LANDFALL, PLAIN_MPI, RELEASE, RELEASE_NAME, fits
from comparison.text import number, table

COOPERATING = "landfall-cooperating"
FIRST_COMMIT = "earlier-first"
BEST_RIVAL = "Best other library"
COLUMNS = {
    "Cooperating": COOPERATING,
    RELEASE_NAME: RELEASE,
    "First commit": FIRST_COMMIT,
    "`MPI_Testsome`": PLAIN_MPI,
}
# The page compares today's version with other libraries. The other columns are the journal's.
MAIN_COLUMNS = ["Case", "Floor", "Landfall", "`MPI_Testsome`", BEST_RIVAL]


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


def provenance(cases: list[Case]) -> str:
    return f"Measured at {'; and at '.join(dict.fromkeys(case.measured for case in cases))}."


def case_table(
    figures: Figures, readings: dict[str, Reading], groups: list[Group], only_main: bool = False
) -> str:
    """Leaves out the cases and the columns that have no figures."""
    keys = [(g.scenario, c) for g in groups for c in g.cases if not only_main or fits(c, g.main)]
    cases = [figures.cases[key] for key in keys if key in figures.cases]
    if groups[0].table == "patterns":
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
        BEST_RIVAL: [peer_cell(case) for case in cases],
        "Share of its loss": [loss_cell(case) for case in cases],
    }
    heads = [head for head in (MAIN_COLUMNS if only_main else columns) if any(columns[head])]
    rows = zip(*(columns[head] for head in heads), strict=True)
    return f"{table(heads, [list(row) for row in rows])}\n\n{provenance(cases)}"


# The title, scenario and case of each row.
README_ROWS = [
    ("Records a second on 24 cores with tasks of 150 us (more is better)", "fat", "150us"),
    ("The same with tasks of 50 us", "fat", "50us"),
    ("A seismic task graph on 8 ranks of 4 cores, s", "graph", "seismic-8x4-long"),
    ("An urgent record's p99 beside tiles and 16 busy cores, us", "tiles", "1x10g-16-urgent"),
    ("A chain of 10,000 records, s", "graph", "record-chain"),
]


def readme_table(figures: Figures) -> str:
    rows = []
    for title, scenario, name in README_ROWS:
        case = figures.cases.get((scenario, name), Case(scenario, name))
        entries = [case.get(LANDFALL), case.get(PLAIN_MPI), case.best_peer()]
        commit = case.measured.removeprefix("commit ").partition(",")[0]
        rows.append([title, *(number(entry and entry.median) for entry in entries), commit])
    return table(["", "Landfall", "`MPI_Testsome` loop", BEST_RIVAL, "Commit"], rows)
