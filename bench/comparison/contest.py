"""Finds each peer's best set-up, and runs those and Landfall in turn."""

import math
import statistics
import sys
from collections.abc import Iterator
from fnmatch import fnmatchcase
from typing import TypeVar

from comparison import runner
from comparison.plan import LANDFALL, PLAIN_MPI, SYSTEMS, Scenario
from comparison.results import CaseResult, Trials, provenance
from comparison.runner import Figures

# A set-up this close to the best might be the best in another run.
CONTENDS_WITHIN = 1.15
# Records wait less on a link that is left partly idle, so such a set-up does not count.
MUST_KEEP_SHARE = 0.9

Entrant = TypeVar("Entrant")


def run_once(scenario: Scenario, case: str, setup: str) -> Figures:
    figures = runner.run(scenario.command(setup, case), case, scenario.time_limit)
    outcome = figures.get("error") or figures.get(scenario.metric) or "no figure"
    print(
        f"{scenario.name} {case} {setup}: {outcome} (others: {figures.get(runner.OTHERS_CORES)} cores)",
        file=sys.stderr,
    )
    return figures


def costs(scenario: Scenario, trials: Trials, pattern: str) -> dict[str, float]:
    """The set-ups that fit, cheapest first, each by its best trial: noise only ever adds cost."""
    cost = {
        setup: min((1 / f if scenario.higher_is_better else f for f in figures), default=math.inf)
        for setup, figures in trials.figures.items()
        if setup in scenario.setups and fnmatchcase(setup, pattern)
    }
    return dict(sorted(cost.items(), key=lambda item: item[1]))


def contenders(cost: dict[str, float]) -> list[str]:
    least = min(cost.values(), default=0)
    return [setup for setup in cost if cost[setup] < least * CONTENDS_WITHIN]


def tune(scenario: Scenario, case: str) -> Trials:
    """Tries every set-up once, and the best two again where they are close."""
    trials = Trials({setup: [] for setup in scenario.setups_for(case)})
    others_cores: list[float] = []
    kept: dict[str, float] = {}

    def attempt(setups: list[str]) -> None:
        for setup in setups:
            figures = run_once(scenario, case, setup)
            if figures.get(scenario.metric) is not None:
                trials.figures[setup].append(figures[scenario.metric])
            kept[setup] = max(kept.get(setup, 0), figures.get(scenario.must_keep, 0))
            others_cores.append(figures.get(runner.OTHERS_CORES, 0))

    attempt(list(trials.figures))
    for setup, figure in kept.items():
        if figure < MUST_KEEP_SHARE * max(kept.values()):
            trials.figures[setup].clear()
    for pattern in ["*"] if scenario.slow else [f"{system}-*" for system in SYSTEMS]:
        if len(close := contenders(costs(scenario, trials, pattern))) > 1:
            attempt(close[:2])
    trials.others_cores = round(statistics.mean(others_cores), 1)
    return trials


def finalists(scenario: Scenario, trials: Trials, every_peer: bool = True) -> list[str]:
    """The plain MPI loop, and the best set-up of each group and of each peer or leading peer."""

    def best(patterns: list[str]) -> list[str]:
        return [next(iter(cost)) for each in patterns if (cost := costs(scenario, trials, each))]

    peers = best([f"{system}-*" for system in SYSTEMS])
    if not every_peer:
        peers = [setup for setup in contenders(costs(scenario, trials, "*")) if setup in peers][:2]
    return list(dict.fromkeys(best([PLAIN_MPI]) + peers + best(list(scenario.groups.values()))))


def medians(runs: list[Figures]) -> Figures:
    """The median of each figure over the runs that have it."""
    merged: Figures = {}
    for key in dict.fromkeys(key for figures in runs for key in figures):
        if values := [figures[key] for figures in runs if figures.get(key) is not None]:
            merged[key] = statistics.median_low(values)
    return merged


def is_hopeless(errors: list[str]) -> bool:
    """A system that has only failed gets a second try, unless that would use up the time limit."""
    return len(errors) >= 2 or any("time limit" in error for error in errors)


def in_turn(entrants: list[Entrant], rounds: int) -> Iterator[Entrant]:
    """Each round starts with another entrant, so that none always follows the same one."""
    for number in range(rounds):
        first = number % len(entrants)
        yield from entrants[first:] + entrants[:first]


def alternate(scenario: Scenario, case: str, peers: list[str], rounds: int) -> CaseResult:
    setups = [LANDFALL, *peers] if scenario.has_peers(case) else [LANDFALL]
    good: dict[str, list[Figures]] = {setup: [] for setup in setups}
    errors: dict[str, list[str]] = {}
    for setup in in_turn(setups, rounds):
        if not good[setup] and is_hopeless(errors.get(setup, [])):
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
