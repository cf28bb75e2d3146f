"""Adds jobs under `landfall run`, and the loss of a host, to keeper_lab.py."""

import contextlib
import os
import re
import signal
import time
from collections.abc import Sequence
from pathlib import Path
from time import sleep

from keeper_lab import Host, Process, sh, together, until
from verdicts import note


def touch(*names: str) -> None:
    for name in names:
        Path(name).touch()


def said(process: Process, pattern: str) -> list[str]:
    """Its lines that match, without the rank in front and the scratch folder's name."""
    return [
        re.sub(r"^(\[\d+\] )?(rank \d+: )?", "", line).replace(os.getcwd() + "/", "")
        for line in list(process.lines)
        if re.search(pattern, line)
    ]


def says(process: Process, pattern: str, seconds: float = 20) -> str:
    """The first such line, or "" if it has ended or the time is over."""
    until(lambda: said(process, pattern) or process.status() is not None, seconds)
    until(lambda: said(process, pattern), 0.3)
    return (said(process, pattern) or [""])[0]


def run(name: str, host: Host, *words: str, **env: str) -> Process:
    return Process(name, host, ["landfall", "run", *words], env)


def pid_of(job: Process, rank: int) -> int:
    return int(said(job, f"rank {rank}: has pid")[-1].split()[-1])


def kill_all(pids: list[int]) -> None:
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)


def kill_job(job: Process) -> None:
    """Ends it all at once, as a time limit does."""
    kill_all([job.process.pid] + [int(line.split()[-1]) for line in said(job, "has pid")])
    job.process.wait()
    sleep(0.3)


def crash(host: Host) -> None:
    """Ends every process of the host."""
    note(f"{host.name} crashes")
    kill_all([int(pid) for pid in sh(f"ip netns pids {host.name}").split()])


def reboot(host: Host) -> None:
    """Also loses what its kernel still had to send. It comes back at its address, with nothing running."""
    old, n = host.name, host.name + "b"
    mac = sh(f"ip -n {old} -br link show eth0").split()[2]
    sh(f"ip link del {old}")
    crash(host)
    host.name = n
    sh(
        f"ip netns add {n} && ip link add {n} type veth peer name eth0 address {mac} netns {n} && ip link set {n} master net up && "
        f"ip -n {n} addr add {host.address}/24 dev eth0 && ip -n {n} link set eth0 up && ip -n {n} link set lo up"
    )


def next_view(ranks: Sequence[Process], seconds: float) -> list[str]:
    """Asks again after `no_keeper`, until the time is over."""
    end = time.monotonic() + seconds
    while True:
        views = together(ranks, "view", max(end - time.monotonic(), 10))
        if time.monotonic() > end or not all(view.startswith("no_keeper") for view in views):
            return views
