"""The main job suffers one fault in its last seconds.

It must give its digest and all of its output, or else fail with a checkpoint that a next run finishes.
"""

import contextlib
import json
import os
import random
import re
import time
from collections.abc import Callable
from pathlib import Path
from shutil import which

from ssh_hosts import sh
from tellers import has_a_checkpoint, read, within, words_in
from verdicts import bug, need, note

SEED = int(os.environ.get("SEED", "1"))
RANKS, TASKS, LINES = 4, 8000, 300
REPLAY = (
    f"{which('landfall')} replay parts --workers 1 --memory 64MiB --json "
    "--checkpoint-every 0.2 --checkpoint-dir saves"
)
COMMAND = "sh task"
dice = random.Random(SEED)


def prepare() -> None:
    generate = f"landfall generate seismic --ranks {RANKS} --tasks {TASKS} --block-scale 0.01"
    sh(f"""{generate} --work-scale 4 | landfall prepare - parts --cores 1 --no-simulate
           {generate} --work-scale 0.001 | landfall replay - --ranks 1 --no-simulate --json >truth""")
    Path("task").write_text(
        f'seq -f "first $LANDFALL_RANK %g" {LINES}; echo $$ >pid.$LANDFALL_RANK; exec {REPLAY}\n'
    )


def pid_of(rank: int) -> int:
    return int(read(f"pid.{rank}"))


def parent_of(pid: int) -> int:
    return int(read(f"/proc/{pid}/stat").rpartition(")")[2].split()[1])


def send(pid: int, number: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, number)


def await_the_start(text: Callable[[], str]) -> None:
    need(within(40, lambda: "saved" in text()), f"the job has not saved: {text()[-300:]}")


def await_the_end(text: Callable[[], str]) -> str:
    """Returns at a moment that the seed chooses, and names it."""

    def is_near() -> bool:
        return any(int(n) > 0.7 * TASKS for n in re.findall(r"saved (\d+) tasks", text()))

    def has_reported() -> bool:
        return '"digest"' in text()

    awaits_the_report = dice.random() < 0.3
    until = time.monotonic() + 60
    while not has_reported() and (awaits_the_report or not is_near()):
        need(time.monotonic() < until, "the job does not get to its end")
        time.sleep(0.001)
    within(dice.uniform(0, 0.5), has_reported)
    return "at the report" if has_reported() else "before the report"


def judge(what: str, status: int | None, text: str) -> None:
    truth = json.loads(read("truth"))["digest"]
    digests = set(re.findall(r'"digest": ?"(\w+)"', text))
    lines = len(set(re.findall(r"first \d+ \d+$", text, re.MULTILINE)))
    is_kept = has_a_checkpoint()
    seen = f"{what}: status {status}, {len(digests)} digest, {lines} lines, checkpoint {is_kept}"
    note(seen)
    if status is None or digests - {truth}:
        bug(f"seed {SEED}, {seen}: {digests} for {truth}; {words_in(text)}")
    if not digests or lines < RANKS * LINES:
        if status == 0 or not is_kept:
            bug(f"seed {SEED}, {seen}: {words_in(text)}")
        report = json.loads(sh(f"landfall run -n {RANKS} {REPLAY} 2>/dev/null").partition(" ")[2])
        if report["digest"] != truth or report["resumed_tasks"] == 0:
            bug(f"seed {SEED}, {seen}, and the next run gave {report}")
    sh("rm -rf saves pid.*")
