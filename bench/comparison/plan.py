"""What to compare: the scenarios' own cases, and the peer set-ups of setups.toml."""

import json
import shlex
import subprocess
import tomllib
from collections.abc import Iterable
from dataclasses import dataclass, field
from fnmatch import fnmatchcase

from comparison.paths import EARLIER_BUILDS, PLAN, PROGRAMS, RELEASE_PROGRAMS

LANDFALL = "landfall"
# The last release runs its own scenarios, since today's headers do not fit its sources.
RELEASE = "release"
RELEASE_NAME = "0.5"
PLAIN_MPI = "mpi-plain"
SYSTEMS = ("mpi", "ucx", "zeromq")


def system_of(setup: str) -> str:
    return setup.partition("-")[0]


def is_peer(setup: str) -> bool:
    return system_of(setup) in SYSTEMS


def fits(name: str, patterns: Iterable[str]) -> bool:
    return any(fnmatchcase(name, pattern) for pattern in patterns)


def matching(names: Iterable[str], patterns: str, kind: str) -> list[str]:
    """The names that fit any of the comma-separated patterns. Each pattern must fit some."""
    names = list(names)
    for pattern in patterns.split(","):
        if not any(fnmatchcase(name, pattern) for name in names):
            raise ValueError(f"no {kind} fits '{pattern}'; there are {', '.join(names)}")
    return [name for name in names if fits(name, patterns.split(","))]


@dataclass
class Scenario:
    """One table of setups.toml, which explains the fields, and what `bench --list` adds."""

    name: str
    metric: str
    higher_is_better: bool
    all_cases: list[str]
    label: str
    cases: list[str]
    setups: dict[str, str]
    defaults: dict[str, str]
    time_limit: int
    alone: list[str] = field(default_factory=list)
    groups: dict[str, str] = field(default_factory=dict)
    fit: dict[str, list[str]] = field(default_factory=dict)
    peer_options: str = ""
    must_keep: str = ""
    options: str = ""  # For every system.
    slow: bool = False

    def select_cases(self, patterns: str) -> list[str]:
        return matching(self.all_cases, patterns or ",".join(self.cases + self.alone), "case")

    def has_peers(self, case: str) -> bool:
        return not fits(case, self.alone)

    def setups_for(self, case: str) -> list[str]:
        wanted = next((each for cases, each in self.fit.items() if fits(case, [cases])), ["*"])
        return [setup for setup in self.setups if fits(setup, wanted)]

    def command(self, setup: str, case: str) -> list[str]:
        """The command for one run, with any variables in front as in a shell."""
        run = [self.name, "--case", case, "--time-limit", str(self.time_limit), "--json"]
        run += shlex.split(self.options)
        system, _, variant = setup.partition("-")
        if system == LANDFALL:
            queue = ["--queue", variant] if variant else []
            return [str(PROGRAMS / "landfall"), "bench", *run, *queue]
        if system == RELEASE:
            return [str(RELEASE_PROGRAMS / "landfall"), "bench", *run]
        return self.peer_command(setup, run)

    def peer_command(self, setup: str, run: list[str]) -> list[str]:
        """`run` has the arguments that `landfall bench` would get."""
        system, _, variant = setup.partition("-")
        peer = [str(PROGRAMS / "landfall-peer"), *run, "--system", system]
        if system == "earlier":
            library = EARLIER_BUILDS / variant / "libmodule.so"
            return [*peer, "--library", str(library), *shlex.split(self.peer_options)]
        words = shlex.split(f"{self.defaults[system]} {self.setups[setup]} {self.peer_options}")
        variables = [word for word in words if "=" in word]
        options = [word for word in words if "=" not in word]
        return [*variables, *peer, *options]


def scenario_names() -> list[str]:
    return list(tomllib.loads(PLAN.read_text())["scenarios"])


def load(name: str) -> Scenario:
    tables = tomllib.loads(PLAN.read_text())
    command = [str(PROGRAMS / "landfall"), "bench", name, "--list", "--json"]
    listing = json.loads(subprocess.check_output(command))
    return Scenario(
        name=name,
        metric=listing["metric"],
        higher_is_better=listing["higher_is_better"],
        all_cases=list(listing["cases"]),
        defaults=tables["defaults"],
        **tables["scenarios"][name],
    )
