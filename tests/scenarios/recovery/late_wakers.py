"""No launcher ends a retired rank here, so it wakes and goes on with whatever it was doing."""

import itertools
import json
import random
import subprocess
from pathlib import Path
from time import sleep

from scenarios.harness.catalogue import scenario
from scenarios.harness.job import Job
from scenarios.harness.process import Process
from scenarios.harness.system import shell, until
from scenarios.harness.verdict import expect, need
from scenarios.recovery.launch import digest_of

RANKS = 8


@scenario("in_memory", limit=300)
@scenario("in_a_folder", limit=300, options="--checkpoint-dir kept")
def late_wakers(options: str = "", seed: int = 1) -> str:
    """The rank that commits checkpoints is stopped at a random moment, five times. Each wakes
    once the job has saved without it. It must exit, and do no harm."""
    generate = f"landfall generate seismic --ranks {RANKS} --tasks 80000 --block-scale 0.05"
    digest, dice = digest_of(generate), random.Random(seed)
    shell(f"{generate} | landfall prepare - parts --no-simulate")
    job = Job(Process, RANKS, LANDFALL_PEER_TIMEOUT="2s")
    command = f"landfall replay parts --workers 1 --checkpoint-every 0.001 --json {options}"
    ranks = [job.start(rank, None, command.split()) for rank in range(RANKS)]
    need(until(job.is_founded, 30), "the job did not start")
    subprocess.Popen(["landfall", "keeper", job.meeting_folder])

    need(ranks[0].wait("replay: saved", 30), f"nothing was saved: {ranks[0].last_words}")
    for leader, successor in itertools.pairwise(ranks[:6]):
        sleep(dice.uniform(0, 0.2))
        leader.pause()
        expect(successor.wait("replay: saved", 30), f"the job is stuck: {successor.last_words}")
        leader.resume()
        until(lambda: not leader.alive, 10)  # noqa: B023 - It is called at once.
        expect(leader.status == 1, f"rank {leader.rank} has the status {leader.status}")

    until(lambda: not any(rank.alive for rank in ranks), 200)
    expect(all(rank.status == 0 for rank in ranks[5:]), f"it failed: {ranks[5].last_words}")
    expect(not any(rank.log("replay: starting again") for rank in ranks), "a checkpoint was lost")
    reports = [json.loads(line.text) for rank in ranks for line in rank.log("{")]
    expect([report["digest"] for report in reports] == [digest], "there is not one right report")
    expect(not list(Path("kept").glob("*")), "checkpoints were left behind")
    return f"the digest is right, after {reports[0]['checkpoints']} checkpoints"
