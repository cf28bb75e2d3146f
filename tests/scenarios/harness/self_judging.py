"""Runs programs that judge their own figures, each in a line that starts with `ok` or `BAD`."""

import functools
import re

from scenarios.harness.catalogue import Scenario, add
from scenarios.harness.job import Job
from scenarios.harness.process import Process
from scenarios.harness.system import attempt, until
from scenarios.harness.verdict import expect, need, verdict


def judge(output: str, statuses: list[int | None]) -> str:
    print(output)
    lines = re.findall(r"\d (ok|BAD) (.*)", output)
    figures = [verdict(word == "ok", text) for word, text in lines]
    need("HARNESS" not in output or "BAD" in output, "".join(re.findall("HARNESS.*", output)[:1]))
    if expect(set(statuses) == {0}, f"the exit statuses are {set(statuses)}"):
        need(figures, "there is no figure")
    return "; ".join(figures)


def launch(options: str, command: str) -> str:
    """Under `landfall run`."""
    result = attempt(f"landfall run {options} -- {command}", 150)
    return judge(result.stdout, [result.returncode])


def finish(*processes: Process, seconds: float = 70) -> str:
    until(lambda: not any(process.alive for process in processes), seconds, 0.1)
    output = "".join(process.file("log").read_text() for process in processes)
    return judge(output, [process.status for process in processes])


def _play_case(command: list[str], ranks: int, control: bool = False) -> str:
    job = Job(Process, ranks, CONTROL=int(control)).by_hosts()
    return finish(job.start(0, 0, command), seconds=120)


def add_cases(source: str, **cases: tuple[int, str]) -> None:
    """For a program on forked_ranks.hpp. Each case has a number of ranks and a summary."""
    group, program = source.split("/")
    for name, (ranks, summary) in cases.items():
        play = functools.partial(_play_case, [f"{group}_{program}", name], ranks)
        add(Scenario(f"{group}/{name}", summary, play))
