"""A model-made test of the record that harm_clerks.py leaves in the working folder."""

import glob
import os
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path

from verdicts import bug, holds


@dataclass
class Request:
    life: str
    run: int
    kind: str
    posted: float
    view: int
    peer: int
    tag: int
    count: int
    ended: float = 0
    code: str = ""
    value: int = 0
    is_undelivered: bool = False


checks: Counter[str] = Counter()
failures: dict[str, list[object]] = defaultdict(list)


def check(rule: str, is_kept: object, detail: object) -> None:
    checks[rule] += 1
    if not is_kept:
        failures[rule].append(detail)


faults = [line.split() for line in Path("faults").read_text().splitlines()]
timeout, kept = float(faults[0][2]), faults[0][3]
deadline = float(os.environ.get("DEADLINE", "10"))
pauses = [(float(row[0]), float(row[4]) + 1) for row in faults if row[1:3] == ["fault", "pause"]]
harmed = {name for row in faults if row[1] == "harmed" for name in row[2:]}
for row in faults:
    if row[1] == "over":
        check("the job goes on", row[2] == "1", [each for each in faults if "fault" in each][-1:])
    elif row[1] == "status":
        check("no crash", row[3] in ("0", "79", "-9", "None"), row)


def lasted(began: float, ended: float) -> float:
    return (
        ended - began - sum(max(0, min(ended, at + span) - max(began, at)) for at, span in pauses)
    )


requests: dict[int, Request] = {}
arrivals: list[tuple[str, int, int]] = []
views: dict[tuple[int, int], list[str]] = {}
holders: dict[tuple[int, int, int], str] = {}
closed: set[str] = set()
latest: dict[object, int] = {}
for life in glob.glob("life-*"):
    rank, run, view, leaving_at = 0, 0, 0, 0.0
    for line in Path(life).read_text().split("\n")[:-1]:
        stamp, verb, *row = line.split()
        now = float(stamp)
        if verb == "post":
            requests[int(row[0])] = Request(
                life, run, row[1], now, int(row[2]), int(row[3]), int(row[4]), int(row[5])
            )
        elif verb == "done":
            one = requests[int(row[0])]
            check("M1 once", not one.code, line)
            one.ended, one.code, one.value, one.is_undelivered = (
                now,
                row[1],
                int(row[4]),
                row[2] == "1",
            )
            if one.kind == "v":
                one.view = view
            check("right bytes", one.code != "ok" or row[3] == "1", one)
            is_kept = one.code not in ("bad_checkpoint", "try_again")
            check("K1 kept", one.kind != "l" or is_kept, line)
            check("V7 last resort", one.code != "replaced" or life in harmed, one)
            check("no misuse", one.code not in ("invalid_argument", "too_large", "no_room"), line)
            if one.kind in "snrg" and one.code != "ok":
                check("F1 in time", lasted(one.posted, now) < deadline, one)
            if one.kind in "sn" and one.code == "ok":
                key = (life, one.kind, one.view, one.peer, one.tag)
                check("M4 senders' order", latest.get(key, 0) < int(row[0]), one)
                latest[key] = int(row[0])
        elif verb == "got":
            check("B1 whole", row[2] == "1", line)
            arrivals.append((life, int(row[0]), int(row[1])))
        elif verb == "view":
            view = int(row[0])
            check("V1 one view", views.setdefault((run, int(row[0])), row) == row, line)
            check("V1 one holder", holders.setdefault((run, int(row[0]), rank), life) == life, line)
        elif verb == "joined":
            rank, run = int(row[0]), int(row[1])
        elif verb == "leaving":
            leaving_at = now
        elif verb == "left":
            check("M14 close ends", lasted(leaving_at, now) < deadline, (life, now - leaving_at))
        elif verb == "closed":
            closed.add(life)
        else:
            check("I3 joins", False, line)

arrived: set[int] = set()
for life, name, count in arrivals:
    one = requests[name]
    check("B1 not twice", name not in arrived and count == one.count, one)
    check("M3 not delivered", not one.is_undelivered, one)
    check("B4 same life", one.kind == "n" or holders[one.run, one.view, one.peer] == life, one)
    line_of = (one.life, life, one.view if one.kind == "s" else 0, one.tag)
    check("M4 receivers' order", latest.get(line_of, 0) < name, one)
    latest[line_of] = name
    arrived.add(name)

saves = [one for one in requests.values() if one.kind == "k"]
names = {0} | {one.tag for one in saves}
confirmed: dict[int, float] = {}
for one in saves:
    if one.code == "ok":
        confirmed[one.tag] = min(one.ended, confirmed.get(one.tag, one.ended))
entries: dict[tuple[int, int], list[float]] = defaultdict(list)
for one in requests.values():
    if one.kind == "b":
        entries[one.run, one.tag].append(one.posted)
starts: dict[tuple[int, int], int] = {}
for name, one in requests.items():
    check("M1 completes", one.code or one.life not in closed, one)
    if one.code != "ok":
        continue
    if one.kind in "sn" and holders.get((one.run, one.view, one.peer)) in closed:
        check("M2 success means arrival", name in arrived, one)
    elif one.kind == "b":
        times = entries[one.run, one.tag]
        check(
            "L1 barrier",
            len(times) == int(views[one.run, one.view][2]) and max(times) < one.ended,
            one,
        )
    elif one.kind == ("v" if kept == "commits" else "l"):
        check("K1 one start", starts.setdefault((one.run, one.view), one.value) == one.value, one)
for (run, view), value in starts.items():
    newest = max((name for name in confirmed if name < run << 48 | view << 32), default=0)
    check("K1 no older step", value in names and value >= newest, (run, view, value, newest))

rounds = sum(row[1] == "fault" for row in faults)
summary = f"{sum(checks.values())} checks, {len(requests)} requests, {rounds} faults, {len(views)} views: {' '.join(faults[0][2:])}"
if failures:
    bug(
        "; ".join(f"{rule} x{len(each)}: {each[0]}" for rule, each in failures.items())
        + f"; {summary}"
    )
holds(summary)
