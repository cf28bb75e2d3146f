"""What the members of a campaign wrote down, and what was done to them."""

import json
from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace
from typing import Any

from scenarios.harness.system import now

Event = SimpleNamespace
"""It has a `kind` and a time `at`. A member's also has its `pid`, `run`, `host` and `rank`."""

ViewId = tuple[int, int]
"""The run, and the view's number in it."""


class Record:
    """It can be read while it grows."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.events: defaultdict[str, list[Event]] = defaultdict(list)
        self._read: dict[Path, int] = {}
        self._owners: dict[Path, dict[str, int]] = {}

    def write(self, kind: str, **fields: Any) -> None:
        with (self.folder / "harness.jsonl").open("a") as file:
            print(json.dumps({"kind": kind, "at": now(), **fields}), file=file)

    def read_on(self) -> "Record":
        for path in self.folder.glob("*.jsonl"):
            with path.open("rb") as file:
                file.seek(self._read.get(path, 0))
                text, newline, _ = file.read().rpartition(b"\n")
            self._read[path] = self._read.get(path, 0) + len(text + newline)
            for fields in json.loads(b"[" + text.replace(b"\n", b",") + b"]"):
                if fields["kind"] == "joined":
                    owner = {name: fields[name] for name in ("run", "host", "rank", "generation")}
                    self._owners[path] = owner | {"pid": int(path.stem)}
                self.events[fields["kind"]].append(Event(**(fields | self._owners.get(path, {}))))
        return self

    def __getitem__(self, kind: str) -> list[Event]:
        return self.events[kind]

    def ok(self, kind: str) -> list[Event]:
        return [event for event in self[kind] if event.code == "ok"]

    def by_view(self, kind: str) -> dict[ViewId, list[Event]]:
        """Leaves out the failures. The views are in order, and so are the events of each."""
        groups = defaultdict(list)
        for event in sorted(self[kind], key=lambda event: (view_of(event), event.at)):
            if getattr(event, "code", "ok") == "ok":
                groups[view_of(event)].append(event)
        return dict(groups)


def view_of(event: Event) -> ViewId:
    return event.run, event.view
