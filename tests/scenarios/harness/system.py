"""The clock, waiting, and commands."""

import mmap
import subprocess
from collections.abc import Callable
from pathlib import Path
from time import monotonic, sleep
from typing import TypeVar

Value = TypeVar("Value")

KIB = 1 << 10
MIB = 1 << 20

# The programs date their logs by the same clock.
now = monotonic


def until(condition: Callable[[], Value], seconds: float, step: float = 0.02) -> Value:
    """Waits until the condition is true or the time is over, and returns its last value."""
    deadline = now() + seconds
    while not (value := condition()) and now() < deadline:
        sleep(step)
    return value


def shell(command: str, text: str | None = None) -> str:
    """Runs a command that must succeed, with `text` as its input, and returns its output."""
    return subprocess.check_output(command, shell=True, input=text, text=True)


def attempt(command: str, seconds: float) -> subprocess.CompletedProcess[str]:
    """Runs one program, which may fail, for at most this long. `stdout` has its errors too."""
    return subprocess.run(
        f"exec timeout --signal=KILL {seconds} {command}",
        shell=True,
        check=False,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
    )


def map_new_file(path: Path, size: int) -> mmap.mmap:
    with path.open("w+b") as file:
        file.truncate(size)
        return mmap.mmap(file.fileno(), size)
