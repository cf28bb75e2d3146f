"""Hosts in network namespaces, on one or two switches, with ranks of network/talk.cpp.

Host H's card C is ethC, at 10.C+1.0.H+1.
"""

from __future__ import annotations

import contextlib
import ctypes
import fcntl
import itertools
import os
import queue
import struct
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path
from time import monotonic as now
from time import sleep

from verdicts import broken, bug, holds, need

CLONE_NEWNET = 0x40000000
TUNSETIFF, TAP_WITHOUT_HEADER = 0x400454CA, 0x1002

libc = ctypes.CDLL(None)
hub = os.open("/proc/self/ns/net", os.O_RDONLY)
spaces: list[int] = []
ranks: dict[int, Rank] = {}
settings: dict[str, str] = {}
tags = itertools.count(1)


def setting(name: str, default: float) -> float:
    return type(default)(os.environ.get(name, default))


def address(host: int, card: int = 0) -> str:
    return f"10.{card + 1}.0.{host + 1}"


def mac(host: int, card: int) -> str:
    return f"02:00:00:00:0{card}:{host + 1:02x}"


@contextlib.contextmanager
def on(host: int | None) -> Iterator[None]:
    """Moves this thread to the host's network. None is that of the switches."""
    need(host is None or libc.setns(spaces[host], 0) == 0, "cannot enter a host")
    try:
        yield
    finally:
        libc.setns(hub, 0)


def sh(host: int | None, command: str, text: str | None = None) -> str:
    with on(host):
        return subprocess.check_output(command, shell=True, input=text, text=True)


def slow_switch(taps: list[int], delay: float) -> None:
    """Passes each frame on after `delay` seconds."""
    line: queue.Queue[tuple[float, bytes]] = queue.Queue()

    def read(tap: int) -> None:
        while True:
            frame = os.read(tap, 70000)
            line.put((now() + delay, frame))

    def write() -> None:
        while True:
            due, frame = line.get()
            sleep(max(0, due - now()))
            is_multicast = frame[0] & 1
            if not is_multicast:
                os.write(taps[frame[5] - 1], frame)

    for tap in taps:
        threading.Thread(target=read, args=[tap], daemon=True).start()
    threading.Thread(target=write, daemon=True).start()


def make_tap(host: int, card: int) -> int:
    with on(host):
        tap = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH22x", b"eth%d" % card, TAP_WITHOUT_HEADER))
    return tap


def network(hosts: int, cards: int = 1, mtu: int = 1500, round_trip: float = 0) -> None:
    for _ in range(hosts):
        need(libc.unshare(CLONE_NEWNET) == 0, "cannot make a host")
        spaces.append(os.open("/proc/thread-self/ns/net", os.O_RDONLY))
    libc.setns(hub, 0)
    for card in range(cards):
        sh(None, f"ip link add switch{card} up type bridge")
        taps = []
        for host in range(hosts):
            if round_trip:
                taps.append(make_tap(host, card))
            else:
                port = f"port{card}-{host} up mtu {mtu} master switch{card}"
                peer = f"name eth{card} netns /proc/{os.getpid()}/fd/{spaces[host]}"
                sh(None, f"ip link add {port} type veth peer {peer}")
            # With one segment in a packet, a rule sees the sizes that a wire would.
            lines = [
                "link set lo up",
                f"link set eth{card} address {mac(host, card)} mtu {mtu} gso_max_segs 1 up",
                f"addr add {address(host, card)}/24 dev eth{card}",
            ]
            for other in set(range(hosts)) - {host}:
                lines += [
                    f"neigh add {address(other, card)} lladdr {mac(other, card)} dev eth{card}"
                ]
            sh(host, "ip -batch -", "\n".join(lines) + "\n")
        if taps:
            slow_switch(taps, round_trip / 2)
    for host in range(hosts):
        sh(host, 'nft "add table ip t; add chain ip t in { type filter hook input priority 0; }"')
    sleep(1.1)  # The kernel reports a new carrier up to a second late.


def block(source: int, target: int, card: int = 0, what: str = "drop") -> None:
    sh(target, "nft -f -", f"add rule ip t in ip saddr {address(source, card)} {what}\n")


def cut(a: int, b: int, card: int = 0, what: str = "drop") -> None:
    block(a, b, card, what)
    block(b, a, card, what)


def unplug(host: int, card: int) -> None:
    sh(None, f"ip link set port{card}-{host} down")


class Rank:
    def __init__(self, rank: int, host: int | None = None, **more: str) -> None:
        self.results: dict[tuple[str, int], str] = {}
        ranks[rank] = self
        with on(rank if host is None else host):
            self.process = subprocess.Popen(
                ["./talk"],
                env={**os.environ, **settings, "LANDFALL_RANK": str(rank), **more},
                text=True,
                bufsize=1,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=os.open(f"log{rank}", os.O_WRONLY | os.O_CREAT | os.O_APPEND),
            )
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self) -> None:
        assert self.process.stdout
        for line in self.process.stdout:
            verb, tag, result = line.strip().split(" ", 2)
            self.results[verb, int(tag)] = result

    def post(self, *words: object) -> None:
        print(*words, file=self.process.stdin)

    def result(self, verb: str, tag: int, until: float) -> str:
        while (verb, tag) not in self.results and now() < until:
            sleep(0.005)
        return self.results.get((verb, tag), f"the {verb} is still pending")

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()


def start_keeper(host: int, hosts: int, slots: int) -> None:
    Path("hosts").write_text("".join(f"{address(h)} slots={slots}\n" for h in range(hosts)))
    Path("secret").touch(0o600)
    Path("secret").write_text(os.urandom(16).hex())
    settings.update(
        LANDFALL_HOSTS="hosts",
        LANDFALL_SECRET_FILE="secret",
        LANDFALL_JOB_ID="job",
        LANDFALL_KEEPER=address(host) + ":7100",
    )
    with on(host):
        command = "landfall keeper --port 7100 >log-keeper 2>&1"
        subprocess.Popen(command, shell=True, env={**os.environ, **settings})


def try_to_start(
    hosts: int, keeper: int | None = None, slots: int = 1, patience: int = 40
) -> str | None:
    """Returns why a rank did not join. They meet in a job folder, unless a host has a keeper."""
    settings.update(LANDFALL_SIZE=str(hosts * slots), LANDFALL_JOIN_TIMEOUT=str(patience))
    if keeper is None:
        settings["LANDFALL_JOB_DIR"] = os.getcwd() + "/job"
    else:
        start_keeper(keeper, hosts, slots)
    for number in range(hosts * slots):
        Rank(number, number // slots)
    if problem := await_joins(patience + 10):
        return problem
    for number, rank in ranks.items():
        said = rank.results["join", 0]
        if not said.startswith(f"ok {address(number // slots)}:"):
            broken(f"rank {number} did not join at its first card: {said}")
    return None


def await_joins(patience: float) -> str | None:
    """Returns why a rank did not join."""
    until = now() + patience
    results = (rank.result("join", 0, until) for rank in ranks.values())
    return next((said for said in results if not said.startswith("ok")), None)


def start(hosts: int, keeper: int | None = None) -> None:
    if problem := try_to_start(hosts, keeper):
        broken(f"before the fault, {problem}")


def replace(rank: int, patience: int = 20) -> str | None:
    """Starts the rank again. Returns why it did not join and get readmitted."""
    new = Rank(rank, LANDFALL_RESTARTED="1", LANDFALL_JOIN_TIMEOUT=str(patience))
    said = new.result("join", 0, now() + patience + 15)
    if not said.startswith("ok"):
        return said
    results = [r.result("readmit", rank, now() + 15) for r in ranks.values() if r is not new]
    return next((result for result in results if result != "ok"), None)


def move(source: int, target: int, size: int, patience: float = 25) -> str | None:
    """Sends one message. Returns why it did not arrive."""
    tag, began = next(tags), now()
    ranks[target].post("receive", source, tag, size)
    ranks[source].post("send", target, tag, size)
    sent = ranks[source].result("send", tag, began + patience)
    received = ranks[target].result("receive", tag, began + patience)
    return next((f"after {now() - began:.1f} s, {r}" for r in (sent, received) if r != "ok"), None)


def must_move(source: int, target: int, size: int) -> None:
    if problem := move(source, target, size):
        broken(f"before the fault, {problem}")


def judge(situation: str, *messages: tuple[int, int, int]) -> None:
    began = now()
    for message in messages:
        if problem := move(*message):
            bug(f"{situation}: {problem}")
    holds(f"{situation}: all arrived, in {now() - began:.1f} s")
