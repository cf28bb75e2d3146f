"""How a scenario says that a promise is broken, or that it could not put it to the test."""

import enum
from typing import TypeVar

Value = TypeVar("Value")


class Outcome(enum.IntEnum):
    """The exit status of a scenario."""

    holds = 0
    FAILS = 1
    BROKEN = 2


class SetupError(Exception):
    """The scenario did not reach the situation that it is about."""


breaches: list[str] = []


def note(*words: object) -> None:
    print("  ", *words)


def expect(holds: object, breach: str) -> bool:
    """Fails the scenario unless this holds. It goes on either way."""
    if not holds:
        breaches.append(breach)
        if len(breaches) < 12:
            note("BREACH:", breach)
    return bool(holds)


def verdict(holds: object, figure: str) -> str:
    """For a scenario's last line, where one text describes both outcomes."""
    expect(holds, figure)
    return figure


def need(value: Value | None, otherwise: str) -> Value:
    """Ends the scenario as broken unless the value is true."""
    if not value:
        raise SetupError(otherwise)
    return value
