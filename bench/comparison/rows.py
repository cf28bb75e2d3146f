"""The rows of bench/gate.toml, which explains their fields, and how to run one."""

import shlex
import tomllib
from dataclasses import dataclass, field
from pathlib import Path

from comparison import plan, runner
from comparison.paths import GATE_PLAN

JOB_LIMIT_SECONDS = 30
# Baselines take time and do not depend on the version, so only the run for the floors has them.
NO_BASELINES = "--baseline-seconds 0"
BASELINES = "--baseline-seconds 0.5"


@dataclass
class Figure:
    key: str
    unit: str
    noise: float
    higher_is_better: bool = False
    scale: float = 1
    floor: str = ""


@dataclass
class Row:
    name: str
    figures: list[Figure]
    bench: str = ""
    program: str = ""
    job: str = ""
    floor: str = ""
    peers: list[str] = field(default_factory=list)

    def run(self, programs: Path, for_floor: bool = False) -> runner.Figures:
        landfall = str(programs / "landfall")
        if self.program:
            program, *arguments = shlex.split(self.program)
            job = [landfall, "run", *shlex.split(self.job), "--", str(programs / program)]
            return runner.run([*job, *arguments], None, JOB_LIMIT_SECONDS)
        words = self.arguments(f"{BASELINES} {self.floor}" if for_floor else NO_BASELINES)
        return run_case([landfall, "bench", *words])

    def run_peer(self, setup: str) -> runner.Figures:
        words = self.arguments("")
        return run_case(plan.load(words[0]).peer_command(setup, words))

    def arguments(self, options: str) -> list[str]:
        return shlex.split(f"{self.bench} {options} --json --time-limit {JOB_LIMIT_SECONDS}")


def run_case(command: list[str]) -> runner.Figures:
    return runner.run(command, command[command.index("--case") + 1], JOB_LIMIT_SECONDS)


def load(patterns: str) -> list[Row]:
    tables = tomllib.loads(GATE_PLAN.read_text())
    rows = []
    for name in plan.matching(tables["rows"], patterns, "row"):
        fields = tables["rows"][name]
        keys = fields.pop("figures", ["seconds"])
        rows.append(Row(name, [Figure(key, **tables["figures"][key]) for key in keys], **fields))
    return rows
