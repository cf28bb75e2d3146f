"""Drives stress_client, and reads its records while it runs."""

import functools
import struct
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from scenarios.harness.codes import Code
from scenarios.harness.process import Process
from scenarios.harness.system import map_new_file, now, until

SEND, RECEIVE = 1, 2
WRONG_BYTES = 2
ENDLESS = -1

_RECORD = struct.Struct("6B2xiiQQqqIII4x")


class Operation(NamedTuple):
    """A `Record` of client/state.hpp, with its times in seconds."""

    kind: int
    code: int
    delivery: int
    completions: int
    check: int
    was_touched_later: int
    peer: int
    peer_got: int
    tag: int
    size: int
    posted_at: float
    done_at: float
    order: int
    sender: int
    send_index: int

    @property
    def succeeded(self) -> bool:
        return bool(self.completions and not self.code)

    @property
    def state(self) -> str:
        return Code(self.code).name if self.completions else "pending"


class Rank(Process):
    def prepare(self) -> list[str]:
        size = _RECORD.size * (int(self.env.get("RECORDS", 1 << 19)) + 1)
        self.records = map_new_file(self.file("records"), size)
        # For a process in a time namespace: by how many seconds its clock is behind.
        self._lag = float(self.env.get("CLOCK_LAG", 0))
        self._commands = 0
        return ["stress_client", str(self.file("records"))]

    def _counter(self, index: int) -> int:
        return int(struct.unpack_from("q", self.records, 8 * index)[0])

    @property
    def posted(self) -> int:
        return self._counter(0)

    @property
    def done(self) -> int:
        return self._counter(1)

    @property
    def failed(self) -> int:
        return self._counter(2)

    @property
    def has_obeyed(self) -> bool:
        return self._counter(3) >= self._commands

    @property
    def checked(self) -> int:
        return self._counter(4)

    @property
    def pending(self) -> int:
        return self.posted - self.done

    @property
    def succeeded(self) -> int:
        return self.done - self.failed

    @property
    def joined_at(self) -> float:
        own_time = super().joined_at
        return own_time and own_time + self._lag

    def operations(self, first: int = 0) -> list[Operation]:
        data = self.records[_RECORD.size * (1 + first) : _RECORD.size * (1 + self.posted)]
        return [
            Operation._make(
                (*row[:10], row[10] / 1e9 + self._lag, row[11] / 1e9 + self._lag, *row[12:])
            )
            for row in _RECORD.iter_unpack(data)
        ]

    def tell(self, *commands: str) -> float:
        self._commands += len(commands)
        return super().tell(*commands)

    def sync(self) -> None:
        """Waits until it has obeyed all commands so far."""
        until(lambda: self.has_obeyed or not self.alive, 60, 0.005)

    def _flow(
        self,
        verb: str,
        peers: int | str,
        tag: int,
        sizes: int | Sequence[int],
        count: int = 1,
        *,
        step: int = 0,
        window: int = 0,
        gap_ms: float = 0,
        mode: str = "plain",
    ) -> None:
        """`count` operations, `window` at a time. Sizes take turns, and tags differ by `step`."""
        words = [verb, peers, tag, step, window or count, count, int(gap_ms * 1e6), mode]
        self.tell(" ".join(map(str, [*words, *([sizes] if isinstance(sizes, int) else sizes)])))

    send = functools.partialmethod(_flow, "send")
    receive = functools.partialmethod(_flow, "receive")

    def memory_mib(self, field: str = "RssAnon") -> float:
        lines = Path(f"/proc/{self.pid}/status").read_text().splitlines()
        return next(int(line.split()[1]) for line in lines if line.startswith(field)) / 1024

    def cpu_seconds(self) -> float:
        return sum(map(int, Path(f"/proc/{self.pid}/stat").read_text().split()[13:15])) / 100

    def longest_wait(self, peers: set[int], since: float) -> tuple[float, int]:
        """How long operations with these peers were open since then, and how many still are."""
        time = now()
        ours = [one for one in self.operations() if one.peer in peers]
        waits = [
            (one.done_at if one.completions else time) - max(since, one.posted_at) for one in ours
        ]
        return max([0, *waits]), sum(not one.completions for one in ours)
