"""Runs scenarios side by side, each on cores and in namespaces of its own."""

import argparse
import contextlib
import fnmatch
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from scenarios.harness.catalogue import Scenario, load_scenarios
from scenarios.harness.verdict import Outcome


class Cores:
    """The cores that this process may use, lent out to scenarios."""

    def __init__(self, are_shared: bool) -> None:
        self.are_shared = are_shared
        self.free = sorted(os.sched_getaffinity(0))
        self.count = len(self.free)
        self.returned = threading.Condition()

    @contextlib.contextmanager
    def borrow(self, wanted: int) -> Iterator[list[int]]:
        if self.are_shared:
            yield self.free
            return
        wanted = min(wanted, self.count)
        with self.returned:
            self.returned.wait_for(lambda: len(self.free) >= wanted)
            lent, self.free = self.free[:wanted], self.free[wanted:]
        try:
            yield lent
        finally:
            with self.returned:
                self.free += lent
                self.returned.notify_all()


def command_for(scenario: Scenario, cores: list[int], options: argparse.Namespace) -> list[str]:
    """With a network and process ids of its own, it reaches nothing and leaves nothing behind."""
    return [
        *("timeout", "--foreground", "--signal=KILL", str(options.limit or scenario.limit)),
        *("taskset", "--cpu-list", ",".join(map(str, cores))),
        *("unshare", "--net", "--uts", "--pid", "--fork", "--kill-child", "--mount-proc"),
        *([] if os.geteuid() == 0 else ["--map-root-user"]),
        *(sys.executable, "-B", "-u", "-m", "scenarios.harness.play", scenario.name),
        *options.set,
        *([] if scenario.seed is None else [f"seed={scenario.seed}"]),
    ]


def run(scenario: Scenario, cores: Cores, options: argparse.Namespace) -> Outcome:
    programs = options.build / "tests/scenarios"
    log = programs / "logs" / f"{scenario.title}.log"
    log.parent.mkdir(parents=True, exist_ok=True)
    with cores.borrow(scenario.cores) as lent, log.open("w") as output:
        began, folder = time.monotonic(), tempfile.mkdtemp(prefix="scenario-")
        path = f"{programs}:{options.build}/bin:{os.environ['PATH']}:/usr/sbin:/sbin"
        status = subprocess.call(
            command_for(scenario, lent, options),
            cwd=folder,
            env=os.environ | {"PATH": path, "TMPDIR": folder},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
        )
    last_words = "".join(log.read_text(errors="replace").strip().splitlines()[-1:])[:220]
    try:
        outcome = Outcome(status)
    except ValueError:
        outcome, last_words = Outcome.FAILS, f"it did not end by itself (status {status})"
    if options.keep or outcome is not Outcome.holds:
        shutil.copy(log, Path(folder) / "scenario.log")  # The next run overwrites the original.
        last_words += f" (its files are in {folder})"
    else:
        shutil.rmtree(folder, ignore_errors=True)
    took = time.monotonic() - began
    print(f"{outcome.name:6} {took:4.0f} s  {scenario.title}: {last_words}\n", end="", flush=True)
    return outcome


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="tests/scenarios/run", description=__doc__)
    add = parser.add_argument
    add("patterns", nargs="*", default=["*"], help="a group, or a name that may have wildcards")
    add("--list", action="store_true", help="say what each scenario shows, and run none")
    add("--control", action="store_true", help="run those that have a control, without the fault")
    add("--set", action="append", default=[], metavar="NAME=VALUE", help="change a parameter")
    add("--seeds", type=int, nargs=2, metavar=("FIRST", "LAST"), help="for each that takes a seed")
    add("--limit", type=int, metavar="SECONDS", help="in place of each scenario's time limit")
    add("--at-once", type=int, metavar="N", help="share all cores, which can make deadlines fail")
    add("--keep", action="store_true", help="keep the logs and records even if it holds")
    add("--build", type=lambda text: Path(text).resolve(), required=True, help="the build folder")
    return parser.parse_args()


def choose(patterns: list[str]) -> list[Scenario]:
    known = load_scenarios()
    chosen: dict[str, Scenario] = {}
    for pattern in patterns:
        names = fnmatch.filter(known, pattern if "/" in pattern else f"{pattern}/*")
        if not names:
            sys.exit(f"No scenario matches '{pattern}'. Use --list to see them all.")
        chosen |= {name: known[name] for name in names}
    return list(chosen.values())


def main() -> int:
    options = parse_options()
    scenarios = choose(options.patterns)
    if options.control:
        scenarios = [scenario for scenario in scenarios if scenario.has_control]
        options.set.append("control=True")
    if options.seeds:
        seeds = range(options.seeds[0], options.seeds[1] + 1)
        scenarios = [each for scenario in scenarios for each in scenario.with_seeds(seeds)]
    if options.list:
        for scenario in scenarios:
            print(f"{scenario.name}\n    {scenario.summary}")
        return 0
    cores = Cores(are_shared=bool(options.at_once))
    with ThreadPoolExecutor(options.at_once or cores.count) as pool:
        outcomes = list(pool.map(lambda scenario: run(scenario, cores, options), scenarios))
    held = outcomes.count(Outcome.holds)
    print(f"{held} of {len(outcomes)} hold. The logs are in {options.build}/tests/scenarios/logs.")
    return 0 if 0 < held == len(outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())
