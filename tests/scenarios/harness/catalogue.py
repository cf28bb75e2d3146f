"""Finds the scenarios: the functions of this package that are marked with `@scenario`."""

import functools
import importlib
import inspect
import pkgutil
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import TypeVar

import scenarios

Play = TypeVar("Play", bound=Callable[..., str])


@dataclass(frozen=True)
class Scenario:
    name: str
    summary: str
    play: Callable[..., str]
    limit: int = 170
    cores: int = 4
    seed: int | None = None  # In place of its own.

    @property
    def title(self) -> str:
        return self.name if self.seed is None else f"{self.name}-{self.seed}"

    def with_seeds(self, seeds: range) -> list["Scenario"]:
        has_seed = "seed" in inspect.signature(self.play).parameters
        return [replace(self, seed=seed) for seed in seeds] if has_seed else [self]

    @property
    def has_control(self) -> bool:
        return "control" in inspect.signature(self.play).parameters


_known: dict[str, Scenario] = {}


def add(new: Scenario) -> None:
    assert new.name not in _known, f"two scenarios are named {new.name}"
    _known[new.name] = new


def scenario(
    variant: str = "",
    *,
    limit: int = Scenario.limit,
    cores: int = Scenario.cores,
    **arguments: object,
) -> Callable[[Play], Play]:
    """Marks a function as a scenario, which returns a line on what it saw.

    A function may be marked several times, with a variant's name and arguments each time.
    After `limit` seconds, the scenario is killed and fails.
    """

    def register(play: Play) -> Play:
        group = play.__module__.split(".")[1]
        name = f"{group}/{play.__name__}" + (f".{variant}" if variant else "")
        summary = " ".join((inspect.getdoc(play) or "").split())
        add(Scenario(name, summary, functools.partial(play, **arguments), limit, cores))
        return play

    return register


def load_scenarios() -> dict[str, Scenario]:
    for module in pkgutil.walk_packages(scenarios.__path__, "scenarios."):
        importlib.import_module(module.name)
    return dict(sorted(_known.items()))
