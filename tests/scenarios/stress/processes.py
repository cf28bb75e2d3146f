"""Ranks crash, sleep, fork and are replaced, under load."""

import os
import random
from pathlib import Path
from time import sleep

from scenarios.harness.catalogue import scenario
from scenarios.harness.network import Router, address
from scenarios.harness.system import MIB, now, until
from scenarios.harness.verdict import expect, note
from scenarios.stress.job import (
    MIX,
    RECORD,
    TILE,
    StressJob,
    expect_spared,
    have_ended,
    slowest_error,
)
from scenarios.stress.rank import ENDLESS, SEND, Rank


@scenario()
def a_sender_dies_in_mid_tile() -> str:
    """A rank is killed at 1%, 50% and 99% of a tile. Errors come in time, and only with it."""
    router = Router(8)
    job = StressJob(8, router, LARGEST=TILE, READMIT=1).start_all()
    router.shape(1, "2gbit")
    for rank in range(2, 8):
        job.stream(rank, 2 + (rank - 1) % 6, MIX)

    def kill_at(share: float) -> float:
        for rank in range(1, 8):
            job.stream(0, rank, [RECORD], tag=job[0].id)
            job.stream(rank, 0, [RECORD], tag=job[0].id)
        job[2].send(0, 9, 100 * MIB, 3, mode="own")
        job[0].receive(2, 9, 100 * MIB, 3)
        job.sync()
        job[1].receive(0, 7, TILE)
        before = router.bytes_to(1)
        job[0].send(1, 7, TILE)
        until(lambda: router.bytes_to(1) - before > share * TILE, 20, 0.001)
        fault = job[0].kill()
        until(lambda: have_ended(job.others(0), 0), 12, 0.05)
        sleep(0.3)
        took = slowest_error(job.others(0), [0], fault)
        expect([one for one in job[1].operations() if one.tag == 7][-1].code, "the tile succeeded")
        job.start(0)
        job.await_joins()
        sleep(1)
        return took

    slowest = max(map(kill_at, (0.01, 0.5, 0.99)))
    expect_spared(job.others(0))
    return job.end(f"slowest error {slowest:.2f} s")


def pause_rank_0(job: StressJob, number: int, seconds: float) -> float:
    """Afterwards, those that lost it readmit it. Returns their slowest error."""
    sleeper, others = job[0], job.others(0)
    for other in others:
        other.receive(0, 100 + number, RECORD)
        sleeper.receive(other.rank, 100 + number, RECORD)
    job.sync()
    failed_before = {other: other.failed for other in others}
    fault = sleeper.pause()
    sleep(seconds)
    woke_at = sleeper.resume()
    sleep(2.5)
    losers = [other for other in others if other.failed > failed_before[other]]
    slowest = slowest_error(losers, [0], fault)
    own = slowest_error([sleeper], (loser.rank for loser in losers), woke_at)
    note(f"{seconds} s: {len(losers)} of 7 lost it in {slowest:.2f} s, and it them in {own:.2f} s")
    expect(seconds > 2 or not losers, "a short pause failed operations")
    expect(seconds < 10 or losers == others, "a long pause went unreported")

    def is_refused(peer: Rank) -> bool:
        failed = sleeper.failed
        sleeper.send(peer.rank, 999, RECORD)
        sleeper.sync()
        return until(lambda: sleeper.failed > failed, 2)

    for loser in losers:
        expect(is_refused(loser), "a lost peer took new work without readmit")
        job.readmit(0, [loser])
    sleep(1)
    for loser in losers:
        job.stream(0, loser.rank, MIX, 200 + number, gap_ms=10)
        job.stream(loser.rank, 0, MIX, 200 + number, gap_ms=10)
    sleep(0.5)
    return slowest


def job_after_pauses(*lengths: float) -> tuple[StressJob, str]:
    job = StressJob(8, Router(8)).start_all()
    job.mesh()
    sleep(1)
    slowest = max(pause_rank_0(job, number, length) for number, length in enumerate(lengths))
    expect_spared(job.others(0))
    return job, f"slowest error {slowest:.2f} s"


@scenario()
def pauses_short_and_long() -> str:
    """One rank is stopped for 2 to 30 s, and then all of them for 15 s."""
    job, figure = job_after_pauses(2, 30, 5, 6.3, 8)
    for rank in job:
        rank.pause()
    sleep(15)
    for rank in job:
        rank.resume()
    before = {rank: rank.succeeded for rank in job}
    sleep(8)
    expect(all(rank.succeeded > before[rank] + 100 for rank in job), "no traffic after all slept")
    return job.end(figure)


@scenario()
def pauses_around_the_timeout() -> str:
    """One rank is stopped for 5.5 to 10 s. Each peer keeps it, or both ends fail in time."""
    job, figure = job_after_pauses(5.5, 6, 6.2, 6.4, 6.6, 7, 8, 9, 10)
    return job.end(figure)


@scenario()
def a_sleeper_wakes_among_strangers(size: int = 256) -> str:
    """A rank sleeps for 9 s, and wakes with receives from distant ranks that have given it up."""
    job = StressJob(size).start_all()
    peers = range(20, size - 20, size // 10)
    for peer in peers:
        job[peer].receive(0, 1, RECORD)
        job[0].receive(peer, 1, RECORD)
    sleep(3)
    fault = job[0].pause()
    sleep(9)
    woke_at = job[0].resume()
    until(lambda: not job[0].pending, 100)
    theirs = slowest_error((job[peer] for peer in peers), [0], fault)
    own = slowest_error([job[0]], peers, woke_at)
    return job.end(f"the peers failed in {theirs:.1f} s, the sleeper {own:.1f} s after waking")


@scenario()
def an_old_process_wakes_beside_its_replacement() -> str:
    """A stopped rank is replaced, and wakes at four moments around the replacement's `join`."""
    job = StressJob(8, Router(8), READMIT=1).start_all()
    job.mesh()
    sleep(1)
    slowest = 0.0
    for before_start, after_join in (0, None), (0, 0.02), (0, 0.5), (8, 0):
        old = job[0]
        old.pause()
        sleep(before_start)
        new = job.start(0)
        job.rejoin_mesh(0)
        if after_join is not None:
            job.await_joins()
            sleep(after_join)
        woke_at = old.resume()
        job.await_joins()
        sleep(3)
        before = new.succeeded
        sleep(1)
        slowest = max(slowest, slowest_error([old], range(8), woke_at))
        expect(old.log("event replaced"), "the old process was not told")
        expect(new.succeeded > before + 100 and not new.failed, "the replacement does not work")
    expect_spared(job.others(0))
    return job.end(f"the old process failed within {slowest:.2f} s of waking")


@scenario("pause", pauses=True)
@scenario("cut", pauses=False)
def a_sender_is_replaced_during_a_hiccup(pauses: bool, seconds: float = 4) -> str:
    """Rank 1 has a hiccup that is too short to lose it. Meanwhile its sender is replaced."""
    router = Router(3)
    job = StressJob(3, router, READMIT=1).start_all()
    sleep(1)
    if pauses:
        job[1].receive(0, 1, RECORD)
        job[1].sync()
        began = job[1].pause()
        sleep(0.05)
    job[0].send(1, 1, RECORD)
    job[0].sync()
    sleep(0.1)
    if not pauses:
        began = router.cut([1])
    job[0].kill()
    # The `join` should wait for rank 1. If it does not, the receive must not get the old message.
    joins_at_once = job.start(0).join(began + seconds - now())
    if joins_at_once and not pauses:
        job[1].receive(0, 1, RECORD)
    sleep(max(0, began + seconds - now()))
    job[1].resume()
    router.heal()
    job.await_joins()
    if not joins_at_once and not pauses:
        job[1].receive(0, 1, RECORD)
    sleep(3)
    state = job[1].operations()[0].state
    return job.end(f"it joined after {job[0].joined_at - began:.1f} s, and the receive is {state}")


@scenario()
def replacements_swap_their_ports(rounds: int = 40) -> str:
    """Again and again, two of six ranks are restarted, each on the other's port."""
    job = StressJob(6, READMIT=1, RECORDS=1 << 20).start_all()
    job.mesh()
    random.seed(1)

    def reaches_all(rank: int) -> bool:
        sends = [one for one in job[rank].operations() if one.kind == SEND and one.succeeded]
        return len({one.peer for one in sends}) == 5

    def swap(one: int, other: int) -> float:
        job[one].kill()
        job[other].kill()
        job.hosts[one], job.hosts[other] = job.hosts[other], job.hosts[one]
        hosts, began = job.hosts_file({}), now()
        for rank in one, other:
            job.start(rank, LANDFALL_HOSTS=hosts)
            job.rejoin_mesh(rank)
        job.await_joins()
        holds = until(lambda: reaches_all(one) and reaches_all(other), 12, 0.05)
        expect(holds, f"ranks {one} and {other} do not reach all")
        return now() - began

    slowest = max(swap(*random.sample(range(6), 2)) for _ in range(rounds))
    return job.end(f"{rounds} swaps, all talking again within {slowest:.2f} s")


@scenario()
def a_replacement_is_never_readmitted() -> str:
    """The survivors have no handler. The replacement's sends end, also to one that then stops."""
    job = StressJob(3, HANDLER=0).start_all()
    job[0].kill()
    job.start(0)
    job.await_joins()
    job[0].send(1, 1, RECORD)
    job[0].send(2, 1, RECORD)
    job[2].receive(0, 1, RECORD)
    sleep(15)
    fault = job[1].pause()
    sleep(30)
    slowest = slowest_error([job[0]], [1], fault)
    job[1].resume()
    send = job[0].operations()[1]
    expect(send.completions, "a send hangs although its receiver has written the sender off")
    return job.end(f"the stop was reported in {slowest:.1f} s, and the other send is {send.state}")


@scenario()
def restarts_do_not_grow_a_survivor(seconds: float = 120) -> str:
    """Three ranks restart in turn as fast as they can, and each leaves 1,000 early messages."""
    job = StressJob(4, READMIT=1, RECORDS=1 << 22, LARGEST=MIB).start_all()
    survivor = job[0]
    for rank in 1, 2, 3:
        survivor.receive(rank, 1, 200_001, ENDLESS, window=2)
        survivor.send(rank, 1, RECORD, ENDLESS, window=2, gap_ms=2)

    def restart(rank: int) -> bool:
        job[rank].kill()
        job[rank].records.close()
        new = job.start(rank, RECORDS=4096)
        until(lambda: not new.is_joining, 20, 0.002)
        new.send(0, 1, [RECORD, 60_001, 200_001], 10, window=4)
        new.receive(0, 1, RECORD, 10, window=4)
        new.send(0, 2, [RECORD, 8000, 200_001], 1000, step=1)
        return expect(until(lambda: new.succeeded == 20, 12, 0.005), "a replacement stalled")

    sizes: list[float] = []
    ends_at = now() + seconds
    while now() < ends_at and restart(1 + len(sizes) % 3):
        sizes.append(survivor.memory_mib() - survivor.posted * 8 / MIB)  # Less the client's ids.
    growth = sizes[-1] - sizes[len(sizes) // 2 - 1]
    expect(growth < 16, "its memory grows")
    return f"{len(sizes)} restarts; the survivor grew {growth:.1f} MiB over the second half"


@scenario()
def a_rank_forks() -> str:
    """A busy rank forks 102 children. They do not disturb it, and hide neither it nor its death."""
    job = StressJob(4, Router(4), READMIT=1).start_all()
    job.mesh(gap_ms=2)
    sleep(1)
    for deed in ["closes", "exits"] * 50:
        job[0].tell(f"fork {deed}")
        sleep(0.02)
    job[0].tell("fork execs")
    job[0].sync()
    sleep(0.5)
    files = os.listdir(Path("/proc", job[0].log("child")[-1].words[1], "fd"))
    expect(all(int(file) <= 2 for file in files), f"the descriptors {files} survived exec")
    job[0].tell("fork sleeps")
    sleep(8)
    expect(not job.failures(), "the parent was affected")
    fault = job[0].kill()
    until(lambda: have_ended(job.others(0), 0), 15, 0.05)
    slowest = slowest_error(job.others(0), [0], fault)
    job.start(0)
    job.await_joins()
    job[0].receive(1, 1, MIB + 1, 50)
    expect(until(lambda: job[0].succeeded == 50, 10), "no replacement works beside the child")
    return job.end(f"slowest error {slowest:.2f} s")


def expect_gone_round(one: Rank, other: Rank, fault: float) -> None:
    """Unless an earlier fault had stopped it, each stream goes on, and nothing of it fails."""
    for rank, peer in (one, other), (other, one):
        sends = [op for op in rank.operations() if (op.kind, op.peer) == (SEND, peer.rank)]
        if any(send.succeeded and fault - 0.3 < send.done_at < fault for send in sends):
            since = [send for send in sends if send.completions and send.done_at > fault + 3]
            expect(since and all(send.succeeded for send in since), "a dead link stopped a stream")


@scenario()
def soak(seed: int = 1, seconds: float = 90) -> str:
    """Random kills, pauses, cuts and resets, with lagging receivers and a small budget."""
    router = Router(6)
    job = StressJob(
        6, router, READMIT=1, PRIORITIES=1, RECORDS=1 << 20, LANDFALL_EARLY_BUDGET="1MiB"
    )
    random.seed(seed)

    def load(rank: Rank) -> None:
        for peer in job.others(rank.rank):
            for tag in 1, 2:
                rank.send(peer.rank, tag, [*MIX, *[8000] * 6], ENDLESS, window=64, gap_ms=4)
                rank.receive(peer.rank, tag, MIB + 1, ENDLESS, window=2 * tag, gap_ms=4 * tag)

    for rank in job.start_all():
        load(rank)
    faults, slowest, ends_at = 0, 0.0, now() + seconds
    while now() < ends_at:
        faults += 1
        victim, peer = random.sample(range(6), 2)
        kind = random.choice(["kill", "kill", "pause", "cut", "link", "reset", "reset"])
        length = random.choice([0.3, 1, 3, 6.3, 10.5])
        if kind == "kill":
            job[victim].kill()
            load(job.start(victim))
            job.await_joins()
        elif kind == "reset":
            some_packets = f"ip saddr {address(victim)} meta l4proto tcp numgen random mod 50 == 0"
            router.filter(f"{some_packets} tcp flags != syn reject with tcp reset")
            sleep(1)
            router.heal()
        else:
            hit = [job[peer]] if kind == "link" else job.others(victim)
            if kind == "pause":
                fault = job[victim].pause()
            else:
                fault = router.cut([victim], [one.rank for one in hit], random.random() < 0.5)
            sleep(length)
            if length > 10 and kind != "link":
                slowest = max(slowest, slowest_error(hit, [victim], fault))
            if length > 10 and kind == "link":
                expect_gone_round(job[victim], job[peer], fault)
            job[victim].resume()
            router.heal()
            sleep(0.5)
            job.readmit(victim, job.others(victim) if length > 5 else [])
        sleep(random.random() + 0.5)
    return job.end(f"{faults} faults, slowest error {slowest:.1f} s")
