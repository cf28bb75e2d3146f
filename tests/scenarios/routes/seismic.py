"""The seismic graph on hundreds of hosts, while links die and heal."""

import csv
import random
from collections import defaultdict
from pathlib import Path
from time import sleep

from scenarios.harness.catalogue import scenario
from scenarios.harness.job import Job
from scenarios.harness.network import Router, between
from scenarios.harness.process import Process
from scenarios.harness.system import now, shell
from scenarios.harness.verdict import need, verdict

Link = tuple[int, int]


def write_parts(ranks: int, rounds: int, work_scale: float) -> list[Link]:
    """Writes the files of routes_graph_in_sleep, and returns the links that they use.

    One long graph would give each rank 32 lanes, and with tasks this long a step would outlast a
    repair and hide it. So each round is a graph of one lane a rank, which follows the one before.
    """
    tasks: list[tuple[int, str]] = []
    consumers: defaultdict[int, set[int]] = defaultdict(set)
    last_steps: dict[int, int] = {}
    for seed in range(1, rounds + 1):
        scales = f"--work-scale {work_scale} --block-scale 0.02"
        text = shell(
            f"landfall generate seismic --ranks {ranks} --tasks {36 * ranks} --seed {seed} {scales}"
        )
        first, before = len(tasks), dict(last_steps)
        for row in csv.DictReader(text.splitlines()):
            rank, inputs = int(row["rank"]), {first + int(word) for word in row["inputs"].split()}
            if len(inputs) == 3:
                last_steps[rank] = len(tasks)
            if not inputs and rank in before:
                inputs = {before[rank]}
            for task in inputs:
                consumers[task].add(rank)
            words = [len(tasks), row["work_us"], row["bytes"], *inputs]
            tasks.append((rank, " ".join(map(str, words))))
    parts: defaultdict[int, list[str]] = defaultdict(list)
    links: set[Link] = set()
    for task, (rank, line) in enumerate(tasks):
        others = consumers[task] - {rank}
        links |= {(min(rank, other), max(rank, other)) for other in others}
        parts[rank].append(f"{line} / {' '.join(map(str, others))}\n")
    for rank, lines in parts.items():
        Path(f"part-{rank}").write_text("".join(lines))
    return sorted(links)


def run_job(
    router: Router, links: list[Link], count: int, draws: random.Random
) -> tuple[float, int]:
    """Returns the time that it took, and how often a rank warned of a dead link."""
    job = Job(Process, len(router.hosts), router)
    for host in router.hosts:
        job.start(host, host, ["routes_graph_in_sleep"])
    need(job[0].wait("began", 60), f"the job did not start: {job[0].last_words}")
    next_draw = now()
    while job[0].alive and all(not process.status for process in job):
        if now() >= next_draw:
            next_draw += 30
            dead = [
                match
                for one, other in draws.sample(links, count)
                for match in between([one], [other])
            ]
            router.heal()
            router.filter(*(f"{match} drop" for match in dead))
        sleep(0.2)
    router.heal()
    problems = [line.text for process in job for line in process.log("BAD")]
    took = job[0].log("took")
    warnings = sum("the link to" in line.text for process in job for line in process.log())
    for process in job:
        process.kill()
    verdict(bool(took) and not problems, f"the job failed: {problems[:1] or job[0].last_words}")
    return float(took[0].words[1]) if took else float("inf"), warnings


@scenario(limit=600, cores=8)
def the_seismic_graph_outlives_dying_links(
    ranks: int = 256, rounds: int = 42, work_scale: float = 200, percent: float = 1, seed: int = 1
) -> str:
    """256 ranks take under 1.2 times as long with 1% of their links dead, drawn anew every 30 s."""
    links = write_parts(ranks, rounds, work_scale)
    router, count = Router(ranks), round(len(links) * percent / 100 + 0.5)
    clean, _ = run_job(router, links, 0, random.Random(seed))
    took, warnings = run_job(router, links, count, random.Random(seed))
    need(warnings, "no dead link was noticed")
    return verdict(
        took <= 1.2 * clean,
        f"{took:.1f} s with {count} of {len(links)} links dead, {clean:.1f} s with none: "
        f"{took / clean:.3f} times, and {warnings} warnings",
    )
