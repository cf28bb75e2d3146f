"""How many cores each test gets, and how long it should take, by what it once used.

A test that sizes.tsv lacks is new, or short. `--record` brings that file up to date.
"""

import csv
from pathlib import Path

from .jobs import HERE

ALL_CORES = 1 << 20
TABLE = HERE / "sizes.tsv"
COLUMNS = ("step", "name", "seconds", "cpu_seconds")
SHORT_SECONDS = 1.5
# For a test that has only been measured without one.
CPU_FACTOR_OF_A_SANITIZER = 4

Usage = dict[tuple[str, str], tuple[float, float]]


def read(path: Path) -> Usage:
    with path.open() as lines:
        rows = csv.DictReader(lines, delimiter="\t")
        return {
            (row["step"], row["name"]): (float(row["seconds"]), float(row["cpu_seconds"]))
            for row in rows
            if row.get("result") != "failed"
        }


def record(results: Path) -> None:
    """Enters a run's results.tsv in the table."""
    usage = read(TABLE) | read(results)
    with TABLE.open("w") as table:
        print(*COLUMNS, sep="\t", file=table)
        for (step, name), (seconds, cpu) in sorted(usage.items()):
            if step == "faults" or (step != "tidy" and seconds >= SHORT_SECONDS):
                print(step, name, f"{seconds:.1f}", f"{cpu:.1f}", sep="\t", file=table)


def cores_for(seconds: float, cpu_seconds: float) -> int:
    """Only a test that mostly sleeps has one, since all its work together can delay it little."""
    if seconds >= SHORT_SECONDS and cpu_seconds <= min(5, max(1, seconds / 3)):
        return 1
    return 4 if cpu_seconds >= max(5, seconds) else 2


class Sizes:
    def __init__(self) -> None:
        self.usage = read(TABLE)

    def of(self, step: str, name: str) -> tuple[int, float]:
        """Its cores and its seconds."""
        if (step, name) in self.usage:
            seconds, cpu = self.usage[step, name]
            return cores_for(seconds, cpu), seconds
        if step in ("asan", "tsan") and ("release", name) in self.usage:
            seconds, cpu = self.usage["release", name]
            cpu *= CPU_FACTOR_OF_A_SANITIZER
            return cores_for(seconds, cpu), max(seconds, cpu / 2)
        return 2, 15 if step == "faults" else 0.3
