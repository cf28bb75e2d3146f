"""A detached replay whose hosts are drained, killed, cut off, slowed and lost, in a seeded order.

Each host that goes comes back a little later. The next blow waits until the job is whole again.
"""

import contextlib
import json
import os
import random
import re
import signal
import threading
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from shutil import which
from time import monotonic as now
from time import sleep

from changing_pool import begin, launch, make_pool, said, succeed, switch_on, text
from ssh_hosts import address, pids, power_off, sh
from verdicts import bug, holds, need, note

SEED = int(os.environ.get("SEED", "1"))
VIEW = r"view \d+: (\d+) ranks go on with (\d+) tasks"
PROGRESS = r"(?:saved|go on with) (\d+) tasks"
SECONDS_OF_A_TASK = 200e-6
TASKS_A_SECOND = 1500
SECONDS_TO_LEAVE_A_SLOW_HOST = 180


@dataclass
class Size:
    hosts: int
    spares: int
    seconds: int  # Of a calm run, roughly.
    drains: int  # Besides one of a quarter of the hosts.
    kills: int
    most_over_calm: float | None


def prepare(size: Size) -> tuple[int, str]:
    """Returns the number of tasks, and their digest, which does not depend on their work."""
    tasks = size.seconds * TASKS_A_SECOND
    cores = min(len(os.sched_getaffinity(0)), size.hosts)
    scale = cores / (SECONDS_OF_A_TASK * TASKS_A_SECOND)
    generate = f"landfall generate seismic --ranks {size.hosts} --tasks {tasks} --block-scale 0.1"
    sh(f"{generate} --work-scale {scale} | landfall prepare - parts --cores 1 --no-simulate")
    alone = "--work-scale 0.001 | landfall replay - --ranks 1 --no-simulate --json"
    return tasks, json.loads(sh(f"{generate} {alone}"))["digest"]


def ranks_on(host: int) -> list[int]:
    found = []
    for pid in pids(host):
        with contextlib.suppress(OSError):
            if Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")[1:2] == [b"replay"]:
                found.append(pid)
    return found


def send(processes: list[int], number: int) -> None:
    for pid in processes:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


class Run:
    def __init__(self, size: Size, name: str, options: str = "") -> None:
        self.size, self.dice = size, random.Random(SEED)
        self.all = range(size.hosts + size.spares)
        options += f" --spare-hosts {size.spares} --min-ranks {size.hosts // 2} --restart"
        replay = f"{which('landfall')} replay parts --workers 1 --memory 128MiB --json"
        levels = f"--checkpoint-every 4 --checkpoint-dir {name}-saves --folder-every 30"
        self.began = now()
        self.slowed: str | None = None
        sh(f"""rm -rf job job.log; landfall run --detach --job-dir {name} --hosts hosts {options} \
                   -- {replay} {levels}; cp -a {name} job""")
        self.follower = launch("landfall attach job")

    def wait(self, condition: Callable[[], object], what: str, seconds: float = 90) -> None:
        until = now() + seconds
        while not condition():
            need('"digest"' not in text(), f"the job ended before {what}")
            if now() > until or self.follower.poll() is not None:
                bug(f"seed {SEED}: {what} never came; the launcher said {said()[-5:]}")
            sleep(0.1)

    def views(self) -> list[tuple[int, int]]:
        return [(int(ranks), int(tasks)) for ranks, tasks in re.findall(VIEW, text())]

    def progress(self) -> int:
        return max([0, *map(int, re.findall(PROGRESS, text()))])

    def supervisor(self) -> int:
        return [0, *(int(last) - 1 for last in re.findall(r"\.(\d+) has taken over", text()))][-1]

    def workers(self, count: int = 1) -> list[int]:
        return self.dice.sample([host for host in self.all if ranks_on(host)], count)

    def later(self, work: Callable[[], None]) -> None:
        threading.Timer(self.dice.uniform(2, 8), work).start()

    def drain(self, hosts: list[int]) -> None:
        succeed(begin("drain", hosts, "--within 60"))
        for host in hosts:
            power_off(host)

        def give_back() -> None:
            for host in hosts:
                switch_on(host)
            begin("add", hosts).wait()

        self.later(give_back)

    def drain_one(self) -> None:
        self.drain(self.workers())

    def drain_a_quarter(self) -> None:
        self.drain(self.workers(self.size.hosts // 4))

    def kill(self) -> None:
        send(ranks_on(self.workers()[0]), signal.SIGKILL)

    def cut(self) -> None:
        """It lasts until the job has gone on without that host."""
        host, seen = self.workers()[0], len(self.views())
        sh(f"ip link set v{host} nomaster")
        self.wait(lambda: len(self.views()) > seen, "a view after the cut")
        sh(f"ip link set v{host} master br0")

    def slow_down(self) -> None:
        """To a third of its speed, until the job has left it by itself. Then it is mended."""
        host = self.workers()[0]
        processes, until = ranks_on(host), now() + SECONDS_TO_LEAVE_A_SLOW_HOST
        while any(Path(f"/proc/{pid}").exists() for pid in processes):
            if now() > until:
                bug(f"seed {SEED}: the job stays on a slow host; the launcher said {said()[-5:]}")
            send(processes, signal.SIGSTOP)
            sleep(0.04)
            send(processes, signal.SIGCONT)
            sleep(0.02)
        self.slowed = address(host)
        self.wait(lambda: f"left the slow host {self.slowed}\n" in text(), "the slow host's drain")
        begin("add", [host])

    def lose_the_keepers_host(self) -> None:
        host, takeovers = self.supervisor(), text().count("has taken over")
        if not ranks_on(host):  # So that a view follows, as after every other blow.
            self.kill()
        power_off(host)
        self.wait(lambda: text().count("has taken over") > takeovers, "a takeover")
        self.later(lambda: switch_on(host))

    def suffer(self, tasks: int) -> None:
        blows = [self.drain_one] * self.size.drains + [self.kill] * self.size.kills
        blows += [self.drain_a_quarter, self.cut, self.slow_down, self.lose_the_keepers_host]
        self.dice.shuffle(blows)
        for index, blow in enumerate(blows):
            self.strike(blow, max(tasks * 7 * index // (10 * len(blows)), 1))

    def strike(self, blow: Callable[[], None], due: int) -> None:
        self.wait(lambda: self.progress() >= due, f"task {due}", 3 * self.size.seconds)
        seen, confirmed, began = len(self.views()), self.progress(), now()
        blow()
        self.wait(lambda: len(self.views()) > seen, f"a view after {blow.__name__}")
        ranks, resumed = self.views()[seen]
        note(f"{blow.__name__}: {ranks} ranks go on at {resumed} after {now() - began:.1f} s")
        if resumed < confirmed:
            bug(f"seed {SEED}: {blow.__name__} lost the checkpoint of {confirmed} tasks")
        self.wait(lambda: self.views()[-1][0] == self.size.hosts, "a view of all ranks")

    def finish(self, digest: str) -> float:
        until = now() + 3 * self.size.seconds
        while self.follower.poll() is None and now() < until:
            sleep(0.1)
        if self.follower.returncode != 0 or f'"digest":"{digest}"' not in text():
            bug(f"seed {SEED}: the job gave {self.follower.returncode}: {text()[-600:]}")
        if blamed := set(re.findall(r"(\S+) is slow: ", text())) - {self.slowed}:
            bug(f"seed {SEED}: the healthy hosts {blamed} were taken for slow")
        return now() - self.began


def play(size: Size) -> None:
    make_pool(size.hosts + size.spares, size.hosts + size.spares)
    tasks, digest = prepare(size)
    calm = Run(size, "calm").finish(digest) if size.most_over_calm else None
    run = Run(size, "stormy")
    run.suffer(tasks)
    took = run.finish(digest)
    seen = f"seed {SEED}: the right digest after {len(run.views())} views and {took:.0f} s"
    if calm is None or size.most_over_calm is None:
        holds(seen)
    seen += f", which is {took / calm:.2f} times the calm run's {calm:.0f} s"
    holds(seen) if took <= size.most_over_calm * calm else bug(seen)
