"""A detached job of pool/aging.cpp, which gets a week's stages, views, moves and output.

Each day has a run of short stages, or of views in one stage. Then hosts are drained and given back,
the supervisor is killed, and its host is lost. The job's processes are measured each day.
"""

import contextlib
import os
import random
import re
import shutil
import signal
import subprocess
import threading
from collections.abc import Callable, Iterable
from pathlib import Path
from statistics import median
from time import monotonic as now
from time import sleep

from changing_pool import begin, make_pool
from ssh_hosts import folder, pids, power_off, sh, start_sshd
from verdicts import bug, holds, note

HOSTS = range(6)
RANKS = 4
ELDER = 3  # It is never drained, so that its agent and its rank grow old.
PARTS = 16
BYTES_OF_AN_EVENT = 3000  # That a process may keep of each stage, view and move.
JOB = folder / "disk/job"
SCRIPT = """stage=$(tail -n 1 stages)
until [ -e last.$((stage - 1)) ]; do
  LANDFALL_STAGE=s$stage ./aging $stage || exit
  stage=$((stage + 1))
done
"""
Figures = dict[str, float]


def find(word: str, hosts: Iterable[int] = HOSTS) -> list[tuple[int, int]]:
    """The hosts and processes that have this argument."""
    found = []
    for host in hosts:
        for pid in sorted(pids(host)):
            with contextlib.suppress(OSError):
                if word in Path(f"/proc/{pid}/cmdline").read_text().split("\0"):
                    found.append((host, pid))
    return found


def usage(name: str, pid: int) -> Figures:
    memory = re.findall(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())
    return {
        f"{name} MB": int(memory[0]) / 1000,
        f"{name} files": len(os.listdir(f"/proc/{pid}/fd")),
        f"{name} threads": len(os.listdir(f"/proc/{pid}/task")),
    }


def free_the_disks() -> None:
    """Makes holes of the output's zeros, which changes no byte."""
    while True:
        sleep(3)
        files = "find disk[0-9] -name 'output*' -size +256k -mmin -0.2"
        sh(f"{files} -exec fallocate -d {{}} ';' 2>/dev/null || true")


class Week:
    def __init__(self, size: int, script: str = SCRIPT) -> None:
        make_pool(len(HOSTS), len(HOSTS))
        self.dice = random.Random(1)
        self.views = self.saves = self.moves = self.members = self.bytes_read = 0
        self.early_lines = 0  # They came before an earlier one of their process.
        self.confirmed = (0, 0)  # A stage and a step.
        for name, text in {"script": script, "stages": "0\n", "progress": "", "hold": ""}.items():
            Path(name).write_text(text)
        options = f"--spare-hosts {len(HOSTS) - RANKS} --restart --min-ranks {RANKS - 1}"
        options += f" --max-ranks {size}" * (size > RANKS)
        sh(f"landfall run --detach --job-dir {JOB} --hosts hosts {options} -- sh script")
        sh("cp -a disk0/job job")
        threading.Thread(target=free_the_disks, daemon=True).start()

    def fail(self, text: str) -> None:
        said = sh("cat $(ls -t disk*/job/errors* | head -n 1) | tail -n 4")
        bug(f"after {self.age()}, {text}; the job said {said!r}")

    def age(self) -> str:
        return f"{self.confirmed[0]} stages, {self.views} views and {self.moves} moves"

    def events(self) -> int:
        return self.confirmed[0] + self.views + self.moves

    def read_on(self) -> None:
        with open("progress") as progress:
            progress.seek(self.bytes_read)
            text = "".join(progress.read().rpartition("\n")[:2])
        self.bytes_read += len(text)
        for line in text.splitlines():
            kind, stage, step, members = line.split()
            place, self.members = (int(stage), int(step)), int(members)
            if kind == "view" and place < self.confirmed:
                self.fail(f"{place} was restored, though {self.confirmed} was confirmed")
            self.views += kind == "view"
            self.saves += kind == "saved"
            self.confirmed = max(self.confirmed, place)

    def wait(self, condition: Callable[[], object], what: str) -> None:
        until = now() + 90
        self.read_on()
        while not condition():
            if now() > until:
                self.fail(f"{what} never came")
            sleep(0.02)
            self.read_on()

    def await_work(self, ranks: int = RANKS) -> None:
        self.read_on()
        saves = self.saves
        self.wait(lambda: self.saves > saves + 1 and self.members >= ranks, "work")

    def ask(self, verb: str, host: int) -> None:
        command = begin(verb, [host])
        errors = command.communicate()[1]
        if command.returncode != 0:
            self.fail(f"`{verb}` of host {host} said {errors!r}")

    def stage(self) -> None:
        Path("hold").unlink(missing_ok=True)
        stage = self.confirmed[0]
        self.wait(lambda: self.confirmed[0] > stage, "the next stage")

    def reach_stage(self, stage: int) -> None:
        while self.confirmed[0] < stage:
            self.stage()

    def hold(self) -> None:
        """From now on, the job stays in one stage."""
        Path("hold").touch()
        self.wait(lambda: self.confirmed[1] > 2, "a long stage")
        self.await_work()

    def view(self) -> None:
        views = self.views
        self.wait(lambda: self.views > views, "the next view")

    def bring_back(self, host: int) -> None:
        sh(f"ip link set v{host} master br0")
        start_sshd(host)
        self.ask("add", host)
        self.await_work()
        self.moves += 1

    def move(self) -> None:
        host = self.dice.choice([host for host, _ in find("./aging") if host != ELDER])
        self.ask("drain", host)
        power_off(host)
        self.bring_back(host)

    def await_recovery(self) -> float:
        began = now()
        self.await_work(RANKS - 1)
        if now() - began > 20:
            self.fail(f"work resumed after {now() - began:.1f} s")
        return now() - began

    def takeover(self) -> None:
        os.kill(find("supervisor")[0][1], signal.SIGKILL)
        self.await_recovery()

    def loss(self) -> float:
        """Of the supervisor's host and its disk. Returns how long the job stood still."""
        while (host := find("supervisor")[0][0]) == ELDER:
            self.takeover()
        power_off(host)
        seconds = self.await_recovery()
        shutil.rmtree(f"disk{host}")
        self.bring_back(host)
        return seconds

    def measure(self) -> Figures:
        return {
            **usage("supervisor", find("supervisor")[0][1]),
            **usage("agent", find("agent", [ELDER])[0][1]),
            **usage("rank", find("./aging", [ELDER])[0][1]),
            "ports": len(sh(f"ip netns exec h{ELDER} ss -Hltun").splitlines()),
        }

    def day(self, seconds: float, has_stages: bool) -> Figures:
        figures = {"stage s": repeat(self.stage, seconds / 2)} if has_stages else {}
        self.hold()
        figures |= self.measure()
        figures["view s"] = repeat(self.view, seconds / 10)
        figures["move s"] = repeat(self.move, seconds * (0.35 if has_stages else 0.85))
        figures["takeover s"] = repeat(self.takeover, seconds / 20)
        figures["loss s"] = self.loss()
        note(f"{self.age()}: " + ", ".join(f"{name} {x:.3g}" for name, x in figures.items()))
        return figures

    def finish(self) -> int:
        """Checks all the output, and returns its size."""
        Path("end").touch()
        Path("hold").unlink()
        attach = "landfall attach job 2>attach.log"
        follower = subprocess.Popen(attach, shell=True, stdout=subprocess.PIPE)
        assert follower.stdout
        states, results, size = [list(range(PARTS))], set(), 0
        lines: dict[bytes, set[int]] = {}  # By process.
        for line in follower.stdout:
            size += len(line)
            process, number, kind, *rest = line[:100].split()[1:]
            self.early_lines += int(number) > len(lines.setdefault(process, set()))
            lines[process].add(int(number))
            if kind == b"result":
                results.add(int(process.split(b".")[0]))
            if kind != b"step":
                continue
            while len(states) <= int(rest[0]):
                share = sum(states[-1]) % 2**64 // 7
                states.append([(x * (2 * i + 3) + share) % 2**64 for i, x in enumerate(states[-1])])
            if int(rest[1]) != sum(states[int(rest[0])]) % 2**64:
                self.fail(f"the sum is wrong in {line!r}")
        if gaps := [process for process, got in lines.items() if len(got) <= max(got)]:
            self.fail(f"the output lacks lines of {gaps}")
        self.read_on()
        if follower.wait() != 0 or len(results) != self.confirmed[0] + 1:
            self.fail(f"the job gave {follower.returncode}, with {len(results)} results")
        return size


def repeat(deed: Callable[[], None], seconds: float) -> float:
    """Returns the median of the times that it took."""
    times: list[float] = []
    while sum(times) < seconds:
        began = now()
        deed()
        times.append(now() - began)
    return median(times)


def play(seconds: float, size: int) -> None:
    week = Week(size)
    days = [week.day(seconds / 7, has_stages=day < 4) for day in range(7)]
    output = week.finish()
    for name, first in days[0].items():
        last = days[-1].get(name, 0)
        # Output that is being copied takes some megabytes, and idle connections come and go.
        slack = 20 + BYTES_OF_AN_EVENT * week.events() / 1e6 if name.endswith(" MB") else 12
        if not name.endswith(" s") and last > first + slack:
            week.fail(f"'{name}' has grown from {first} to {last}")
    if week.early_lines:
        bug(f"{week.early_lines} lines came before earlier ones")
    holds(f"{week.age()}, and {output / 1e9:.1f} GB of right output")
