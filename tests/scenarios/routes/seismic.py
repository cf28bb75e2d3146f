"""The seismic graph on hundreds of hosts, while links die and heal."""

import csv
import json
import random
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from time import sleep

from scenarios.harness.catalogue import scenario
from scenarios.harness.job import Job
from scenarios.harness.network import Router, between
from scenarios.harness.process import Process
from scenarios.harness.system import now, shell
from scenarios.harness.verdict import expect, need, verdict
from scenarios.recovery.launch import digest_of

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


def links_in(graph: str) -> list[Link]:
    """Its tasks are numbered from 0, in the order of the rows."""
    homes: list[int] = []
    links: set[Link] = set()
    with Path(graph).open() as file:
        for row in csv.DictReader(file):
            homes.append(rank := int(row["rank"]))
            others = {homes[int(task)] for task in row["inputs"].split()} - {rank}
            links |= {(min(rank, other), max(rank, other)) for other in others}
    return sorted(links)


def run_job(
    router: Router, command: str, draw: Callable[[], list[Link]], cue: str | None
) -> Job[Process]:
    """The links that are drawn are dead for 30 s each time, from when rank 0 logs the cue. Without
    one, that is from before the ranks have joined."""
    job = Job(Process, len(router.hosts), router)
    for host in router.hosts:
        job.start(host, host, command.split())
    if cue:
        need(job[0].wait(cue, 60), f"the job did not start: {job[0].last_words}")
    next_draw = now()
    while job[0].alive and all(not process.status for process in job):
        if now() >= next_draw:
            next_draw += 30
            dead = [match for one, other in draw() for match in between([one], [other])]
            router.heal()
            router.filter(*(f"{match} drop" for match in dead))
        sleep(0.2)
    router.heal()
    failures = [process.last_words for process in job if process.status]
    expect(not failures, f"the job failed: {failures[:1]}")
    for process in job:
        process.kill()
    return job


def compare(
    ranks: int,
    command: str,
    links: list[Link],
    percent: float,
    seed: int,
    seconds_of: Callable[[Job[Process]], float],
    cue: str | None = None,
) -> str:
    router, draws = Router(ranks), random.Random(seed)
    count = round(len(links) * percent / 100 + 0.5)
    clean = seconds_of(run_job(router, command, list, cue))
    job = run_job(router, command, lambda: draws.sample(links, count), cue)
    took = seconds_of(job)
    warnings = sum("the link to" in line.text for process in job for line in process.log())
    need(warnings, "no dead link was noticed")
    return verdict(
        took <= 1.2 * clean,
        f"{took:.1f} s with {count} of {len(links)} links dead, {clean:.1f} s with none: "
        f"{took / clean:.3f} times, and {warnings} warnings",
    )


@scenario(limit=900, cores=16)
def the_seismic_graph_outlives_dying_links(
    ranks: int = 256,
    tasks: int = 3_000_000,
    block_scale: float = 0.1,
    percent: float = 1,
    seed: int = 1,
) -> str:
    """`landfall replay` on 256 hosts takes under 1.2 times as long with 1% of the links that it uses
    dead, drawn anew every 30 s."""
    generate = (
        f"landfall generate seismic --ranks {ranks} --tasks {tasks} --block-scale {block_scale}"
    )
    digest = digest_of(generate)
    shell(f"{generate} >graph.csv")
    shell(f"landfall prepare graph.csv parts --ranks {ranks} --cores 1 --no-simulate")

    def seconds_of(job: Job[Process]) -> float:
        reports = [json.loads(line.text) for line in job[0].log("{")]
        expect([report["digest"] for report in reports] == [digest], "no digest, or a wrong one")
        return float(reports[0]["seconds"]) if reports else float("inf")

    command = "landfall replay parts --workers 1 --memory 32MiB --json"
    return compare(ranks, command, links_in("graph.csv"), percent, seed, seconds_of)


@scenario(limit=600, cores=8)
def sleeping_tasks_hide_no_stall(
    ranks: int = 256, rounds: int = 42, work_scale: float = 200, percent: float = 1, seed: int = 1
) -> str:
    """The same with tasks that sleep, so that no rank gains from a core that another leaves idle."""

    def seconds_of(job: Job[Process]) -> float:
        problems = [line.text for process in job for line in process.log("BAD")]
        took = job[0].log("took")
        expect(took and not problems, f"the job failed: {problems[:1] or job[0].last_words}")
        return float(took[0].words[1]) if took else float("inf")

    links = write_parts(ranks, rounds, work_scale)
    return compare(ranks, "routes_graph_in_sleep", links, percent, seed, seconds_of, cue="began")
