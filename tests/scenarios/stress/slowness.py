"""Slow is not dead: neither a long or crowded path nor a starved rank loses a peer."""

import contextlib
import itertools
import random
import re
import socket
import tempfile
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from threading import Thread
from time import sleep
from typing import NamedTuple

from scenarios.harness.catalogue import scenario
from scenarios.harness.network import DelayLine, Router, address
from scenarios.harness.system import MIB, now, until
from scenarios.harness.verdict import expect, need
from scenarios.stress.job import (
    MIX,
    RECORD,
    TILE,
    StressJob,
    expect_drained,
    expect_spared,
    have_ended,
    slowest_error,
)
from scenarios.stress.rank import RECEIVE, Rank

CONTACT_TAG = 77


class Delivery(NamedTuple):
    seconds: float  # From the later of its two posts.
    sent_at: float
    receiver: int


def deliveries(job: StressJob, tag: int) -> list[Delivery]:
    records = {rank.id: rank.operations() for rank in job.incarnations}
    return [
        Delivery(one.done_at - max(send.posted_at, one.posted_at), send.posted_at, rank.rank)
        for rank in job.incarnations
        for one in records[rank.id]
        if (one.kind, one.tag) == (RECEIVE, tag) and one.succeeded and one.sender
        for send in records[one.sender][one.send_index : one.send_index + 1]
    ]


def longest(candidates: Iterable[Delivery]) -> float:
    return max((one.seconds for one in candidates), default=float("nan"))


def make_contacts(
    job: StressJob, ranks: Callable[[], Sequence[int]], seconds: float, gap: float, sizes: list[int]
) -> None:
    """Single messages between random pairs, most of which have no connection."""
    ends_at = now() + seconds
    while now() < ends_at:
        source, to = random.sample(ranks(), 2)
        job[to].receive(source, CONTACT_TAG, max(sizes))
        job[source].send(to, CONTACT_TAG, random.choice(sizes))
        sleep(gap)


def leave_unmatched(job: StressJob, rank: Rank, each: int) -> None:
    """Posts this many sends and receives with every peer, which never posts their other halves."""
    for peer in job.others(rank.rank):
        rank.receive(peer.rank, 1_000_000, RECORD, each, step=1)
        rank.send(peer.rank, 1_100_000, [RECORD, RECORD, RECORD, 200_001], each, step=1)


@scenario()
def a_busy_rank_on_a_slow_lossy_link() -> str:
    """A tile crosses 100 Mbit/s with 1% loss, to a rank whose worker is busy. One sender dies."""
    router = Router(8)
    job = StressJob(8, router, LARGEST=TILE, QUEUE_CALLBACKS=1).start_all()
    router.shape(0, "100mbit")
    for host in router.hosts:
        router.on(host, "ip link set eth0 gso_max_segs 1")
    router.filter("numgen random mod 100 == 0 drop")
    job[0].receive(1, 7, TILE)
    for rank in range(2, 8):
        job[0].receive(rank, 1, MIB, 40)
        job[rank].send(0, 1, [RECORD, 100_003, MIB], 30 if rank == 7 else 40)
    job[0].tell("compute_on_threads 8 30")
    job[0].sync()
    began = job[0].tell("compute 30")
    job[1].send(0, 7, TILE)
    sleep(10)
    fault = job[7].kill()
    expect_drained(job.others(7), 130)
    slowest = slowest_error([job[0]], [7], fault)
    expect_spared(job.others(7))
    took = job[1].operations()[0].done_at - began
    return job.end(f"the tile took {took:.0f} s, slowest error {slowest:.2f} s")


@scenario("300ms", round_trip=0.3, loss_percent=3)
@scenario("500ms", round_trip=0.5, loss_percent=0)
@scenario("lossy", round_trip=0.1, loss_percent=5)
def every_path_is_long(round_trip: float, loss_percent: float) -> str:
    """16 ranks stream and make first contacts for 40 s, over long paths that may lose packets."""
    router = Router(16)
    job = StressJob(16, router, LARGEST=MIB).start_all()
    random.seed(1)
    line = DelayLine(router)
    sleep(1)
    line.set(round_trip, loss_percent)
    for rank in range(16):
        job.stream(rank, (rank + 1) % 16, [RECORD], window=1, gap_ms=100)
        job[rank].receive((rank + 7) % 16, 5, 8)
    for rank in range(4):
        job.stream(rank, rank + 5, [300_001], tag=2, window=2, gap_ms=100)
    make_contacts(job, lambda: range(16), 40, 0.1, [RECORD, RECORD, 200_001])
    sleep(8)
    job.expect_no_loss()
    steady, first = longest(deliveries(job, 1)), longest(deliveries(job, CONTACT_TAG))
    line.set(0)
    return job.end(f"the slowest record took {steady:.2f} s, and first contact {first:.2f} s")


def saturate(router: Router, one: int, other: int) -> list[socket.socket]:
    """Four ordinary TCP connections stream both ways, until their sockets are shut down."""

    def reno_socket(host: int) -> socket.socket:
        with router.inside(host):
            end = socket.socket()
        end.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
        return end

    def repeat(move: Callable[[bytearray], int]) -> None:
        block = bytearray(1 << 16)
        with contextlib.suppress(OSError):
            while move(block):
                pass

    listener, ends = reno_socket(one), [reno_socket(other) for _ in range(4)]
    listener.bind((address(one), 8000))
    listener.listen()
    for end in list(ends):
        end.connect((address(one), 8000))
        ends.append(listener.accept()[0])
    for end in ends:
        Thread(target=repeat, args=[end.send]).start()
        Thread(target=repeat, args=[end.recv_into]).start()
    return ends


@scenario("other_flows", queue_ms=800)
@scenario("own_records", queue_ms=1000, size=RECORD, window=2000, gap_ms=0)
@scenario("own_tiles", queue_ms=1000, size=16 * MIB, window=2)
def a_deep_queue_is_full(queue_ms: int, size: int = 0, window: int = 0, gap_ms: int = 2) -> str:
    """Rank 0's link of 100 Mbit/s has about a second of buffer, and is saturated both ways."""
    router = Router(24)
    job = StressJob(24, router, LARGEST=16 * MIB, RECORDS=1 << 19).start_all()
    random.seed(1)
    shape = f"rate 100mbit burst 128kb latency {queue_ms}ms"
    router.limit_rate(0, shape, shape)
    other_flows = [] if size else saturate(router, 0, 1)
    for rank in range(1, 12) if size else ():
        job.stream(rank, 0, [size], window=window, gap_ms=gap_ms)
        job.stream(0, rank, [size], window=window, gap_ms=gap_ms)
    sleep(5)
    make_contacts(job, lambda: [0, random.randrange(12, 24)], 35, 1, [RECORD, 200_001])
    sleep(9)
    job.expect_no_loss()
    first = longest(deliveries(job, CONTACT_TAG))
    for end in other_flows:
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)
    return job.end(f"the slowest first contact took {first:.2f} s")


@scenario()
def records_stay_prompt_through_others_faults(size: int = 256) -> str:
    """Single records between healthy pairs take under 1 s while other ranks stop, die or return."""
    job = StressJob(size).start_all()
    random.seed(1)
    gone = [job[rank] for rank in random.sample(range(size), size // 4)]
    healthy = [rank for rank in job if rank not in gone]
    numbers = [rank.rank for rank in healthy]
    phases = {}

    def phase(name: str, seconds: float) -> None:
        began = now()
        make_contacts(job, lambda: numbers, seconds, 0.01, [RECORD])
        phases[name] = began, now()

    phase("joined", 6)
    gone[0].kill()
    phase("one dead", 10)
    gone[0] = job.start(gone[0].rank)
    phase("restart", 6)
    for rank in gone:
        rank.pause()
    phase("a quarter stopped", 12)
    for rank in gone:
        rank.kill()
    phase("a quarter dead", 8)
    for seconds in 3, 10:
        sleep(0.5)
        for rank in healthy:
            rank.pause()
        sleep(seconds)
        for rank in healthy:
            rank.resume()
        phase(f"all slept {seconds} s", 5)
    sleep(3)
    contacts, figures = deliveries(job, CONTACT_TAG), []
    for name, (began, ended) in phases.items():
        took = longest(one for one in contacts if began <= one.sent_at < ended)
        expect("slept" in name or took < 1, f"{name}: a record took {took:.1f} s")
        figures.append(f"{name} {took * 1e3:.0f}")
    expect_spared(healthy)
    return job.end("the slowest in ms: " + ", ".join(figures))


@scenario(cores=8)
def records_stay_prompt_while_a_quarter_dies() -> str:
    """Healthy pairs run closed loops, with 50,000 operations pending a rank, as 16 of 64 crash."""
    job = StressJob(64, Router(64), RECORDS=1 << 19, LARGEST=MIB).start_all()
    gone, healthy = range(16), range(16, 64)
    for process in job:
        leave_unmatched(job, process, 397)
    job.sync()
    sleep(3)
    for index, rank in enumerate(healthy):
        job.stream(rank, healthy[(index + 11) % 48], [RECORD], window=1, gap_ms=5)
        job.stream(rank, index % 16, MIX, tag=3, gap_ms=20)
        job.stream(index % 16, rank, MIX, tag=3, gap_ms=20)
        if index % 12 == 0:
            job.stream(rank, healthy[(index + 17) % 48], [MIB], tag=2, window=2, gap_ms=0)
    sleep(8)
    fault = now()
    for act in Rank.pause, Rank.kill:  # A kill waits, so the pause makes them all go at once.
        for rank in gone:
            act(job[rank])
    sleep(15)
    took = longest(one for one in deliveries(job, 1) if -5 <= one.sent_at - fault < 15)
    expect(took < 1, f"a record took {took:.1f} s")
    slowest = slowest_error(job.others(*gone), gone, fault)
    expect_spared(job.others(*gone))
    return job.end(f"slowest error {slowest:.1f} s, slowest record {took * 1e3:.0f} ms")


@scenario()
def the_whole_job_is_suspended(size: int = 48) -> str:
    """Six times, all ranks are stopped and woken, each at its own moment within 2 s."""
    job = StressJob(size, Router(size), LARGEST=MIB, RECORDS=1 << 17).start_all()
    random.seed(1)
    for rank in job:
        leave_unmatched(job, rank, 50)
        rank.receive("any", 5, 8)
        for distance in 1, 17:
            job.stream(rank.rank, (rank.rank + distance) % size, MIX, gap_ms=50)
    sleep(2)

    def sweep(act: Callable[[Rank], float]) -> None:
        for rank in random.sample(list(job), size):
            act(rank)
            sleep(2 / size)

    def suspend(seconds: float) -> float:
        sweep(Rank.pause)
        sleep(seconds)
        sweep(Rank.resume)
        woke_at, before = now(), {rank: rank.succeeded for rank in job}
        flows = until(lambda: all(rank.succeeded > before[rank] + 20 for rank in job), 10)
        expect(flows, "there is no traffic after waking")
        took = now() - woke_at
        sleep(2)
        return took

    slowest = max(map(suspend, [12, 1, 6] * 2))
    job.expect_no_loss()
    return job.end(f"flowing again within {slowest:.1f} s")


@scenario()
def a_rank_runs_in_short_turns() -> str:
    """Rank 0 runs for 0.1 s in each second, as under gang scheduling. An unneeded rank is dead."""
    job = StressJob(13, LARGEST=MIB, RECORDS=1 << 17).start_all()
    ends_at = now() + 40
    job[12].kill()
    for rank in range(1, 12):
        job.stream(0, rank, MIX, gap_ms=20)
        job.stream(rank, 0, MIX, gap_ms=20)
        job.stream(rank, 1 + (rank + 4) % 11, [RECORD], tag=3, gap_ms=10)
    sleep(1)
    while now() < ends_at:
        job[0].pause()
        sleep(0.9)
        job[0].resume()
        sleep(0.1)
    sleep(2)
    job.expect_no_loss(but_of=[12])
    took = longest(one for one in deliveries(job, 1) if one.receiver == 0)
    expect(took < 10, "receives were held for over 10 s")
    return job.end(f"the slowest message to it took {took:.1f} s")


@contextlib.contextmanager
def cpu_quota(ranks: list[Rank], quota_ms: int, period_ms: int) -> Iterator[None]:
    """Puts the ranks in a cgroup below this process's own. A quota of 0 does nothing."""
    if not quota_ms:
        yield
        return
    own = re.search(r":cpu(?:,cpuacct)?:/(.*)", Path("/proc/self/cgroup").read_text())
    parent = Path("/sys/fs/cgroup/cpu", need(own, "it needs version 1 of the cpu cgroup")[1])
    group = Path(tempfile.mkdtemp(prefix="scenario-", dir=parent))
    try:
        (group / "cpu.cfs_period_us").write_text(str(period_ms * 1000))
        (group / "cpu.cfs_quota_us").write_text(str(quota_ms * 1000))
        for rank in ranks:
            (group / "cgroup.procs").write_text(str(rank.pid))
        yield
    finally:
        for pid in (group / "cgroup.procs").read_text().split():
            (parent / "cgroup.procs").write_text(pid)
        group.rmdir()


@scenario("64_ranks", cores=8, size=64)
@scenario("half_a_core", cores=8, quota_ms=50)
@scenario("a_tenth_of_a_core", cores=8, quota_ms=10)
def ranks_are_starved_of_cpu(size: int = 8, quota_ms: int = 0) -> str:
    """All ranks but two have 32 busy threads, perhaps under one quota. Only a real stop is lost."""
    job = StressJob(size, RECORDS=1 << 18, LARGEST=2 * MIB).start_all()
    for rank in range(size):
        for peer in {0, 1, (rank + 1) % size, (rank + size // 2) % size} - {rank}:
            job.stream(rank, peer, MIX, tag=rank, gap_ms=50)
        if rank != 1:
            job[rank].receive(1, 10**6, 8)
    with cpu_quota(job.others(0, 1), quota_ms, period_ms=100):
        for starved in job.others(0, 1):
            starved.tell("compute_on_threads 32 50")
        sleep(20)
        fault = job[1].pause()
        until(lambda: have_ended(job.others(1), 1), 30, 0.5)
        slowest = slowest_error(job.others(1), [1], fault)
        expect_spared(job.others(1))
    return f"the real stop was reported after {slowest:.1f} s"


@scenario()
def a_throttled_rank_still_receives(control: bool = False) -> str:
    """Rank 0 has 32 busy threads and one core's quota each second. An unneeded rank has crashed."""
    job = StressJob(4).start_all()
    job.stream(1, 0, [RECORD], window=8, gap_ms=20)
    sleep(1)
    if not control:
        job[3].kill()
    with cpu_quota([job[0]], quota_ms=1000, period_ms=1000):
        began = job[0].tell("compute_on_threads 32 45")
        sleep(40)
        ended = now()
    sleep(6)
    arrivals = [one.done_at for one in job[0].operations() if one.succeeded]
    times = sorted([began, ended, *(time for time in arrivals if began < time < ended)])
    silence = max(later - earlier for earlier, later in itertools.pairwise(times))
    job.expect_no_loss(but_of=[3])
    expect(silence < 10, "nothing completed and nothing failed")
    return job.end(f"{len(times) - 2} receives in 40 s, longest silence {silence:.1f} s")
