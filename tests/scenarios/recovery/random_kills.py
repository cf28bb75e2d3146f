"""Kills land anywhere: in a save, in a restore, or in a replacement's join."""

import contextlib
import os
import random
import signal
from pathlib import Path
from time import sleep

from scenarios.harness.catalogue import scenario
from scenarios.harness.system import shell
from scenarios.harness.verdict import need
from scenarios.recovery.launch import Launch, digest_of

RANKS = 8
SIZES = {"seismic": 60_000, "stencil": 30_000, "cholesky": 30_000, "random": 40_000}


def ranks_of(job: Launch) -> list[int]:
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (process / "cmdline").read_bytes().split(b"\0")[1:2] == [b"replay"]:
                found.append(int(process.name))
    return found if job.process.poll() is None else []


@scenario("in_memory", limit=400)
@scenario("in_a_folder", limit=400, options="--checkpoint-dir kept")
def random_kills(options: str = "", seed: int = 1, kills: int = 16) -> str:
    """Ranks are killed at random moments. Most are replaced, and the job goes on without the last
    four. Each shape of graph gives its digest."""
    dice, views = random.Random(seed), 0
    for shape, tasks in SIZES.items():
        generate = f"landfall generate {shape} --ranks {RANKS} --tasks {tasks} --seed {seed}"
        generate += " --block-scale 0.05"
        digest = digest_of(generate)
        shell(f"{generate} > graph.csv")
        job = Launch(
            f"landfall run -n {RANKS} --restart --max-restarts {kills - 4} --min-ranks 2 -- "
            f"landfall replay graph.csv --workers 2 --memory {dice.choice(['1MiB', '1GiB'])} "
            f"--checkpoint-every 0.02 --no-simulate --json {options}"
        )
        job.wait("saved")
        for _ in range(kills):
            sleep(dice.uniform(0, 0.4))
            with contextlib.suppress(ProcessLookupError):
                victim = dice.choice(need(ranks_of(job), f"{shape} ended before its last kill"))
                os.kill(victim, signal.SIGKILL)
        job.expect_to_finish(digest)
        views += sum("ranks go on" in line.text for line in job.lines)
    return f"{len(SIZES)} graphs gave their digests, after {kills} kills each and in {views} views"
