"""Hosts as network namespaces on one bridge, with keepers and ranks. VERBOSE=1 prints all."""

from __future__ import annotations

import fcntl
import itertools
import os
import queue
import signal
import struct
import subprocess
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from time import sleep

from verdicts import need, note

Line = queue.Queue[tuple[float, bytes]]
_ids = itertools.count(1)
hosts: list[Host] = []


def sh(command: str, text: str | None = None) -> str:
    done = subprocess.run(
        command, shell=True, input=text, text=True, capture_output=True, check=False
    )
    need(done.returncode == 0, f"{command}: {done.stderr.strip()}")
    return done.stdout


def until(condition: Callable[[], object], seconds: float) -> object:
    end = time.monotonic() + seconds
    while not condition() and time.monotonic() < end:
        sleep(0.01)
    return condition()


sh(
    "mkdir -p /run/netns && mount -t tmpfs none /run/netns && ip link set lo up && ip link add net type bridge && ip link set net up"
)


class Host:
    def __init__(self) -> None:
        hosts.append(self)
        self.name, self.address = f"h{len(hosts)}", f"198.18.0.{len(hosts)}"
        n = self.name
        sh(
            f"ip netns add {n} && ip link add {n} type veth peer name eth0 netns {n} && ip link set {n} master net up && "
            f"ip -n {n} addr add {self.address}/24 dev eth0 && ip -n {n} link set eth0 up && ip -n {n} link set lo up"
        )

    def command(self, *words: str) -> list[str]:
        return ["nsenter", f"--net=/run/netns/{self.name}", *words]

    def slow_down(self, round_trip: float) -> None:
        """Gives the host a link with this round trip, in seconds, through two taps."""

        def tap(name: str) -> int:
            device = os.open("/dev/net/tun", os.O_RDWR)
            fcntl.ioctl(
                device, 0x400454CA, struct.pack("16sH", name.encode(), 0x1002)
            )  # TUNSETIFF, a tap with no header
            return device

        def take(source: int, line: Line) -> None:
            while True:
                frame = os.read(source, 65536)
                line.put((time.monotonic() + round_trip / 2, frame))

        def give(line: Line, target: int) -> None:
            for due, frame in iter(line.get, None):
                sleep(max(0, due - time.monotonic()))
                os.write(target, frame)

        n = self.name
        inner, outer = tap(n + "in"), tap(n + "out")
        sh(
            f"ip link del {n} && ip link set {n}out master net up && ip link set {n}in netns {n} && "
            f"ip -n {n} addr add {self.address}/24 dev {n}in && ip -n {n} link set {n}in up"
        )
        for source, target in ((inner, outer), (outer, inner)):
            line = Line()
            threading.Thread(target=take, args=(source, line), daemon=True).start()
            threading.Thread(target=give, args=(line, target), daemon=True).start()

    def drop(self, others: Iterable[Host]) -> None:
        """From now on, drops every packet that comes from these hosts, and only those."""
        rules = "".join(f"ip saddr {other.address} drop; " for other in others)
        sh(
            " ".join(self.command("nft", "-f", "-")),
            "flush ruleset\ntable ip t { chain i { type filter hook input priority 0; "
            + rules
            + "}; }\n",
        )


def partition(*groups: Sequence[Host | Process]) -> None:
    """Two hosts reach each other only if a group has them both. With no groups, all is healed."""
    sides = [
        [each.host if isinstance(each, Process) else each for each in group]
        for group in groups or [hosts]
    ]
    note("network: " + " | ".join(" ".join(host.name for host in side) for side in sides))
    for host in hosts:
        host.drop(
            [
                other
                for other in hosts
                if other is not host and not any(host in s and other in s for s in sides)
            ]
        )


class Process:
    def __init__(self, name: str, host: Host, words: list[str], env: dict[str, str]) -> None:
        self.name, self.host = name, host
        self.lines: list[str] = []
        self.answers: dict[str, str] = {}
        self.process = subprocess.Popen(
            host.command(*words),
            env={**os.environ, **env},
            text=True,
            errors="replace",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        threading.Thread(target=self._read, daemon=True).start()

    def _read(self) -> None:
        assert self.process.stdout
        for line in self.process.stdout:
            if os.environ.get("VERBOSE"):
                note(f"  {self.name}: {line.strip()}")
            self.lines.append(line.strip())
            key, _, rest = line.strip().partition(" ")
            self.answers[key] = rest

    def post(self, call: str) -> str:
        assert self.process.stdin
        key = f"#{next(_ids)}"
        try:
            self.process.stdin.write(f"{key} {call}\n")
            self.process.stdin.flush()
        except BrokenPipeError:
            pass
        return key

    def result(self, key: str, seconds: float) -> str:
        """The answer, or "pending", or "exited STATUS"."""
        until(lambda: key in self.answers or self.status() is not None, seconds)
        if self.status() is not None:
            until(lambda: key in self.answers, 0.2)
        return self.answers.get(
            key, "pending" if self.status() is None else f"exited {self.status()}"
        )

    def do(self, call: str, seconds: float = 15) -> str:
        return self.result(self.post(call), seconds)

    def status(self) -> int | None:
        return self.process.poll()

    def stop(self) -> None:
        self.process.send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        self.process.send_signal(signal.SIGCONT)

    def kill(self) -> None:
        note(f"kill {self.name}")
        self.process.kill()
        self.process.wait()


def together(ranks: Sequence[Process], call: str, seconds: float = 15) -> list[str]:
    """Makes the call on all of them at once, and returns their answers."""
    keys, end = [rank.post(call) for rank in ranks], time.monotonic() + seconds
    answers = [rank.result(key, end - time.monotonic()) for rank, key in zip(ranks, keys)]
    note(
        f"{call}: "
        + "; ".join(f"{rank.name} {answer[:70]}" for rank, answer in zip(ranks, answers))
    )
    return answers


def all_ok(answers: Iterable[str]) -> bool:
    return all(answer.startswith("ok") for answer in answers)


def must(ranks: Sequence[Process], call: str, seconds: float = 15) -> list[str]:
    answers = together(ranks, call, seconds)
    need(all_ok(answers), f"`{call}` failed while setting up: {answers}")
    return answers


class Job:
    """A host for each rank, and `keepers` more. The ranks meet in the folder ./job, or by a hosts file."""

    def __init__(self, size: int, folder: bool = False, keepers: int = 1, **env: object) -> None:
        self.size, self.folder = size, os.path.abspath("job") if folder else None
        self.hosts = [Host() for _ in range(size)]
        self.keeper_hosts = [Host() for _ in range(keepers)]
        self.env = {name: str(value) for name, value in env.items()}
        self.rank_env = {"LANDFALL_SIZE": str(size)}
        if self.folder:
            os.mkdir(self.folder, 0o700)
            self.rank_env["LANDFALL_JOB_DIR"] = self.folder
            return
        sh(
            "umask 077; head -c 32 /dev/urandom | base64 >secret; cat >hosts",
            "".join(h.address + "\n" for h in self.hosts),
        )
        self.env = {
            "LANDFALL_SECRET_FILE": os.path.abspath("secret"),
            "LANDFALL_JOB_ID": "run-1",
            "LANDFALL_KEEPER": ",".join(host.address + ":7100" for host in self.keeper_hosts),
            **self.env,
        }
        self.rank_env["LANDFALL_HOSTS"] = os.path.abspath("hosts")

    def _where(self) -> list[str]:
        return [self.folder] if self.folder else []

    def keeper(self, host: Host | None = None, *options: str) -> Process:
        host = host or self.keeper_hosts[0]
        keeper = Process(
            f"keeper@{host.name}",
            host,
            ["landfall", "keeper", *self._where(), "--port", "7100", *options],
            self.env,
        )
        until(lambda: keeper.lines or keeper.status() is not None, 5)
        note(f"started {keeper.name}")
        return keeper

    def rank(self, rank: int, host: Host | None = None, **env: object) -> Process:
        return Process(
            f"r{rank}",
            host or self.hosts[rank],
            ["./rank"],
            {
                **self.env,
                **self.rank_env,
                "LANDFALL_RANK": str(rank),
                **{k: str(v) for k, v in env.items()},
            },
        )

    def start(self) -> list[Process]:
        ranks = [self.rank(rank) for rank in range(self.size)]
        answers = [rank.result("joined", 20) for rank in ranks]
        need(all_ok(answers), f"the ranks did not join: {answers}")
        return ranks

    def landfall(
        self, host: Host, verb: str, *options: str, **env: str
    ) -> subprocess.CompletedProcess[str]:
        done = subprocess.run(
            host.command("landfall", verb, *self._where(), *options),
            env={**os.environ, **self.env, **env},
            text=True,
            capture_output=True,
            check=False,
            timeout=30,
        )
        note(f"landfall {verb} {' '.join(options)}: {done.returncode} {done.stderr.strip()}")
        return done
