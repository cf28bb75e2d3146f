"""One process of a rank, and its log."""

import contextlib
import os
import signal
import subprocess
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from scenarios.harness.system import now, until


class Line(NamedTuple):
    """A line of a log. One that the library itself wrote has the time 0."""

    at: float
    text: str

    @property
    def words(self) -> list[str]:
        return self.text.split()


def _parse(text: str) -> Line:
    first, _, rest = text.partition(" ")
    try:
        return Line(float(first), rest)
    except ValueError:
        return Line(0, text)


class Process:
    """A subclass knows one program: its arguments, and what it records."""

    def __init__(
        self, folder: Path, number: int, rank: int, words: Sequence[str], env: Mapping[str, object]
    ) -> None:
        self.id, self.rank, self.folder = number, rank, folder
        self.env = {name: str(value) for name, value in env.items()}
        self.killed_at = 0.0
        self._lines: list[Line] = []
        self._bytes_read = 0
        with self.file("log").open("w") as log:
            self._child = subprocess.Popen(
                [*words, *self.prepare()],
                env=os.environ | self.env | {"INCARNATION": str(number)},
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                bufsize=0,
            )
        self.pid, self.started_at = self._child.pid, now()

    def prepare(self) -> list[str]:
        """Makes the files that the program needs, and returns its command."""
        return []

    def file(self, suffix: str) -> Path:
        return self.folder / f"{self.id}.{suffix}"

    def log(self, start: str = "", since: float = 0) -> list[Line]:
        """The lines so far that begin with `start`."""
        with self.file("log").open("rb") as file:
            file.seek(self._bytes_read)
            *whole_lines, _ = file.read().split(b"\n")
        self._bytes_read += sum(len(line) + 1 for line in whole_lines)
        self._lines += (_parse(line.decode(errors="replace")) for line in whole_lines)
        return [line for line in self._lines if line.text.startswith(start) and line.at >= since]

    def wait(self, start: str, seconds: float, since: float = 0) -> Line | None:
        return next(iter(until(lambda: self.log(start, since), seconds)), None)

    @property
    def last_words(self) -> str:
        return "".join(line.text for line in self.log()[-1:])

    @property
    def joined_at(self) -> float:
        """When `join` returned, or 0."""
        return next((line.at for line in self.log("joined")), 0)

    @property
    def is_joining(self) -> bool:
        return not self.joined_at and self.alive

    def join(self, seconds: float = 30) -> float:
        """Waits for `join` to return or fail, and gives `joined_at`."""
        until(lambda: not self.is_joining, seconds)
        return self.joined_at

    @property
    def status(self) -> int | None:
        return self._child.poll()

    @property
    def alive(self) -> bool:
        return self.status is None

    def tell(self, *commands: str) -> float:
        """Writes lines to its input. Like each action below, it returns the time."""
        assert self._child.stdin
        with contextlib.suppress(BrokenPipeError, ValueError):
            self._child.stdin.write("".join(f"{line}\n" for line in commands).encode())
        return now()

    def pause(self) -> float:
        self._child.send_signal(signal.SIGSTOP)
        return now()

    def resume(self) -> float:
        self._child.send_signal(signal.SIGCONT)
        return now()

    def begin_to_kill(self) -> float:
        """Does not wait for the exit, which can take seconds on a crowded host."""
        self._child.kill()
        return now()

    def kill(self) -> float:
        with self._child:
            self._child.kill()
            self.killed_at = now()
        return self.killed_at
