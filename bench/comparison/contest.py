"""Finds each peer's best set-up, and runs those and Landfall in turn."""

import statistics
import sys
from collections.abc import Iterable
from fnmatch import fnmatchcase

from comparison import runner
from comparison.plan import LANDFALL, PLAIN_MPI, SYSTEMS, Scenario, system_of
from comparison.results import CaseResult, Trials, provenance
from comparison.runner import Figures

# A set-up whose first run is this many times worse than its system's best gets no second.
HOPELESS = 1.15
# A peer that has only failed so far gets this many tries.
TRIES = 2


def run_once(scenario: Scenario, case: str, setup: str) -> Figures:
    figures = runner.run(scenario.command(setup, case), case, scenario.time_limit)
    outcome = figures.get("error") or figures.get(scenario.metric) or "no figure"
    print(f"{scenario.name} {case} {setup}: {outcome}", file=sys.stderr)
    return figures


def ranked(scenario: Scenario, trials: Trials, setups: Iterable[str]) -> list[str]:
    """Best first, and those without a figure last."""
    sign = -1 if scenario.higher_is_better else 1
    return sorted(
        setups,
        key=lambda setup: sign * statistics.median(trials[setup]) if trials[setup] else float("inf"),
    )


def tune(scenario: Scenario, case: str, setups: list[str]) -> Trials:
    """Tries every set-up once, and each system's closest contenders once more."""
    trials: Trials = {setup: [] for setup in setups}

    def attempt(setup: str) -> None:
        figure = run_once(scenario, case, setup).get(scenario.metric)
        if figure is not None:
            trials[setup].append(figure)

    for setup in setups:
        attempt(setup)
    for system in SYSTEMS:
        best = ranked(scenario, trials, (s for s in setups if system_of(s) == system and trials[s]))
        figures = [trials[setup][0] for setup in best[:2]]
        if len(figures) == 2 and max(figures) < HOPELESS * min(figures):
            for setup in best[:2]:
                attempt(setup)
    return trials


def finalists(scenario: Scenario, trials: Trials) -> list[str]:
    """The plain MPI loop, and the best set-up of each system and of each group."""
    tried = [setup for setup in trials if setup in scenario.setups]
    chosen = [setup for setup in tried if setup == PLAIN_MPI]
    for pattern in [*(f"{system}-*" for system in SYSTEMS), *scenario.groups.values()]:
        chosen += ranked(scenario, trials, (s for s in tried if fnmatchcase(s, pattern)))[:1]
    return list(dict.fromkeys(chosen))


def medians(runs: list[Figures]) -> Figures:
    """The median of each figure over the runs that have it."""
    merged: Figures = {}
    for key in dict.fromkeys(key for figures in runs for key in figures):
        if values := [figures[key] for figures in runs if figures.get(key) is not None]:
            merged[key] = statistics.median_low(values)
    return merged


def alternate(scenario: Scenario, case: str, peers: list[str], rounds: int) -> CaseResult:
    setups = [LANDFALL, *peers] if scenario.has_peers(case) else [LANDFALL]
    good: dict[str, list[Figures]] = {setup: [] for setup in setups}
    errors: dict[str, list[str]] = {}
    for number in range(rounds):
        # Each round starts with another system, so that none always follows the same one.
        first = number % len(setups)
        for setup in setups[first:] + setups[:first]:
            if not good[setup] and len(errors.get(setup, [])) >= TRIES:
                continue
            figures = run_once(scenario, case, setup)
            if "error" in figures:
                errors.setdefault(setup, []).append(figures["error"])
            else:
                good[setup].append(figures)

    if len({figures.get("digest") for runs in good.values() for figures in runs}) > 1:
        errors.setdefault(LANDFALL, []).append("the runs' digests differ")
    return CaseResult(
        runs={
            setup: [each[scenario.metric] for each in runs if each.get(scenario.metric) is not None]
            for setup, runs in good.items()
        },
        figures={setup: medians(runs) for setup, runs in good.items()},
        errors=errors,
        measured=provenance(),
    )
