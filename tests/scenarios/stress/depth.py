"""Very many operations, tags or peers at once."""

import random
from time import sleep

from scenarios.harness.catalogue import scenario
from scenarios.harness.network import Router
from scenarios.harness.system import KIB, MIB, now, until
from scenarios.harness.verdict import expect
from scenarios.stress.job import (
    RECORD,
    StressJob,
    expect_drained,
    expect_spared,
    have_ended,
    slowest_error,
)


@scenario()
@scenario("both_ways", both_ways=True)
@scenario("with_a_crash", crash=True)
def a_full_budget_drains_backwards(both_ways: bool = False, crash: bool = False) -> str:
    """Seven senders fill rank 0's budget for 60 s. It then takes their messages newest first."""
    job = StressJob(8, Router(8), LANDFALL_EARLY_BUDGET="256MiB").start_all()
    hub, by_name = job[0], both_ways or crash
    tiles, record_tags = 3572 if by_name else 7143, 10**6
    sleep(1)
    size_before = hub.memory_mib()
    for sender in job.others(0):
        sender.send(0, record_tags, 8 * KIB, 10_000, step=1)  # Tiles take no budget. These fill it.
        sender.send(0, (sender.rank - 1) * tiles, MIB, tiles, step=1)
        if both_ways:
            hub.send(sender.rank, record_tags, 8 * KIB, 40_000, step=1)
            hub.send(sender.rank, 0, MIB, tiles, step=1)
    sleep(30)
    if crash:
        hub.receive(7, 10**7, 8)
        hub.sync()
        job[7].kill()
    sleep(30)
    growth, began = hub.memory_mib() - size_before, now()
    expect(
        job.failures() == crash and not any(rank.succeeded for rank in job),
        "something completed early",
    )
    expect(both_ways or growth < 300, "the receiver is over its budget")
    if crash:
        slowest_error([hub], [7], job[7].killed_at)

    senders = [sender for sender in job.others(0) if not sender.killed_at]
    if not by_name:
        hub.receive("any", 7 * tiles - 1, MIB, 7 * tiles, step=-1, window=1)
    for sender in senders:
        if by_name:
            hub.receive(sender.rank, sender.rank * tiles - 1, MIB, tiles, step=-1, window=1)
        if both_ways:
            sender.receive(0, tiles - 1, MIB, tiles, step=-1, window=1)
    until(lambda: all(sender.pending <= 10_000 for sender in senders), 90)
    for sender in senders:
        hub.receive(sender.rank, record_tags + 9999, 8 * KIB, 10_000, step=-1, window=1)
        if both_ways:
            sender.receive(0, record_tags + 39_999, 8 * KIB, 40_000, step=-1, window=1)
    expect_drained([hub, *senders], 30)
    expect_spared([hub, *senders])
    return job.end(f"the receiver grew {growth:.0f} MiB, and drained in {now() - began:.0f} s")


@scenario("512_ranks", cores=8, size=512)
@scenario("1000_ranks", cores=8, size=1000, peer_timeout=60)
def every_rank_calls_every_other(size: int, peer_timeout: int = 6) -> str:
    """An all-to-all at the start. Some ranks come 5 s late, and one has only 64 descriptors."""
    job = StressJob(size, RECORDS=8192, LARGEST=64 * KIB, LANDFALL_PEER_TIMEOUT=peer_timeout)

    def start(rank: int) -> None:
        job.start(rank, MOST_FILES=64 if rank == size // 2 else 1024)
        for distance in range(1, size):
            job[rank].receive((rank + distance) % size, 1, 0)
            job[rank].send((rank + distance) % size, 1, 0)
        if rank:
            job[rank].send(0, 2, [RECORD, 60_001], 2)

    latecomers = range(7, size, 100)
    for rank in range(size):
        if rank not in latecomers:
            start(rank)
    sleep(5)
    for rank in latecomers:
        start(rank)
    for rank in range(1, size):
        job[0].receive(rank, 2, 64 * KIB, 2)
    job.await_joins()
    joined_at = now()
    expect_drained(job, 110)
    expect(not job.failures(), f"{job.failures()} errors among healthy ranks: {job.first_error()}")
    starved, other = job[size // 2].cpu_seconds(), job[size // 2 - 1].cpu_seconds()
    return job.end(
        f"{now() - joined_at:.0f} s; CPU of the starved rank {starved} s, of another {other} s"
    )


@scenario("128_files", most_files=128)
@scenario("1024_files", cores=8, most_files=1024)
def more_peers_stop_than_there_are_sockets(most_files: int) -> str:
    """Rank 0 awaits 450 of 512 ranks, which all stop at once."""
    job = StressJob(512)
    for rank in range(512):
        job.start(rank, MOST_FILES=1024 if rank else most_files)
    job.await_joins()
    peers = range(512 - 450, 512)
    for peer in peers:
        job[0].receive(peer, 1, RECORD)
    sleep(3)
    fault = max(job[peer].pause() for peer in peers)
    until(lambda: not job[0].pending, 100)
    return f"slowest error {slowest_error([job[0]], peers, fault):.1f} s"


@scenario()
def millions_of_tags(count: int = 3_000_000) -> str:
    """Each of three million messages has a tag of its own, and those differ only in high bits."""
    job = StressJob(3, RECORDS=count + 10_000).start_all()
    job.add_bystander(2)
    job[0].receive(1, 0, 64, count, step=1 << 32, window=50_000)
    job[1].send(0, 0, 64, count, step=1 << 32, window=100_000)
    until(lambda: job[1].done > count // 4, 60)
    early = job[0].memory_mib()
    expect_drained([job[1]], 100)
    return job.end_healthy(
        f"from {early:.0f} to {job[0].memory_mib():.0f} MiB, {job.bystander_figure(2)}"
    )


@scenario("50000", cores=8, count=50_000)
@scenario("100000", cores=8, count=100_000)
def many_receives_from_any_source(count: int, size: int = 512) -> str:
    """510 senders run ahead and fill the budget. Then rank 0 posts all its receives at once."""
    job = StressJob(size, RECORDS=count + 10_000).start_all()
    senders, each = job.others(0, 1), count // (size - 2)
    job.add_bystander(1)
    for index, sender in enumerate(senders):
        sender.send(0, index * each, RECORD, each, step=1)
    sleep(4)
    peak_before, began = job[0].memory_mib("VmHWM"), now()
    job[0].receive("any", 0, RECORD, each * len(senders), step=1)
    expect_drained(senders, 100)
    growth = job[0].memory_mib("VmHWM") - peak_before
    expect(growth < count * 5 / 1024 + 128, "memory is far beyond the buffers and sizing.md")
    return job.end_healthy(
        f"{now() - began:.1f} s, {growth:.0f} MiB more, {job.bystander_figure(1)}"
    )


@scenario()
def sets_of_sources_pass_over_another(count: int = 50_000) -> str:
    """Rank 3's messages wait on a tag, where rank 0 posts as many receives from ranks 1 and 2."""
    job = StressJob(5, RECORDS=2 * count + 10_000).start_all()
    job.add_bystander(4)
    job[3].send(0, 1, 16 * KIB, count)
    sleep(2)
    job[0].receive("1,2", 1, 16 * KIB, count)
    job[1].send(0, 1, 16 * KIB, count)
    began = now()
    expect_drained([job[1]], 120)
    sleep(1)
    job[0].receive(3, 1, 16 * KIB, count)
    expect_drained([job[3]], 40)
    return job.end_healthy(f"{now() - began:.1f} s, {job.bystander_figure(4)}")


@scenario()
def sets_of_sources_delay_no_error(count: int = 100_000) -> str:
    """An awaited peer crashes while many receives pass over another rank's waiting messages."""
    job = StressJob(5, RECORDS=count + 10_000).start_all()
    job[0].receive(4, 9, RECORD)
    job[3].send(0, 1, 16 * KIB, count)
    sleep(2)
    job[0].receive("1,2", 1, 16 * KIB, count)
    sleep(0.5)
    fault = job[4].kill()
    until(lambda: have_ended([job[0]], 4), 140, 0.5)
    return f"the crash was reported after {slowest_error([job[0]], [4], fault):.1f} s"


@scenario()
def many_sends_are_cancelled_one_by_one(count: int = 50_000) -> str:
    """A rank cancels 50,000 unmatched sends on one tag, the newest first."""
    job = StressJob(3, RECORDS=count + 10_000).start_all()
    job.add_bystander(2)
    job[1].send(0, 1, 200_000, count)
    sleep(2)
    began = job[1].tell(f"cancel {count - 1} -1 {count}")
    expect_drained([job[1]], 120)
    took = now() - began
    sleep(1)
    return job.end_healthy(f"{took:.1f} s, {job.bystander_figure(2)}")


@scenario()
def cancels_race_with_matching() -> str:
    """200 times, both ends cancel parts of 500 transfers that are under way, and then the rest."""
    job = StressJob(2, LARGEST=MIB).start_all()
    random.seed(2)
    for batch in range(200):
        first = batch * 500
        job[0].send(1, first, [RECORD, 20_001, 150_000], 500, step=batch % 2)
        job[1].receive(0, first, 150_000, 500, step=batch % 2)
        for rank in job:
            rank.tell(f"cancel {first + 499} -{random.choice([1, 2])} {random.randrange(250)}")
        sleep(0.03)
        for rank in job:
            rank.tell(f"cancel {first} 1 500")
        if not expect_drained(job, 12):
            break
    return job.end_healthy(f"{job.failures()} cancelled")


@scenario()
def a_subscription_holds_back_many_senders() -> str:
    """15 senders wait for a full subscription. It drains although one of them is then stopped."""
    job = StressJob(16, QUEUE_CALLBACKS=1, RECORDS=1 << 17, LARGEST=MIB).start_all()
    job[0].tell(f"subscribe 1 {MIB} 8")
    job[0].sync()
    size_before = job[0].memory_mib()
    for sender in job.others(0):
        sender.send(0, 1, [RECORD, 8000, 60_001, RECORD, MIB], 4000)
    sleep(15)
    held, growth = job[0].done, job[0].memory_mib() - size_before
    expect(held <= 8 and not job.failures(), "the subscription is over its limits")
    job[0].tell("release_messages")
    sleep(0.5)
    job[1].pause()
    expect_drained(job.others(0, 1), 120)
    job[1].resume()
    expect_drained([job[1]], 20)
    expect_spared(job.others(1))
    job[0].sync()
    return job.end(f"{held} messages held, and {growth:.0f} MiB")


@scenario()
def half_a_million_pending(count: int = 500_000) -> str:
    """500,000 early records are taken newest first. As many operations then fail with a cut."""
    router = Router(4)
    job = StressJob(4, router, RECORDS=2 * count + 10_000).start_all()
    job.add_bystander(3)
    job[1].send(0, 0, RECORD, count, step=1)
    job[1].sync()
    sleep(2)
    job[0].receive(1, count - 1, RECORD, count, step=-1)
    expect_drained([job[1]], 60)
    job[0].receive(2, 0, RECORD, count // 2, step=1)
    job[0].send(2, 0, [RECORD, MIB], count // 2, step=1)
    job[2].send(0, count, RECORD, count, step=1)
    job.sync()
    sleep(3)
    fault = router.cut([2])
    sleep(11)
    slowest = max(slowest_error([job[0]], [2], fault), slowest_error([job[2]], [0], fault))
    expect_spared(job.others(2))
    return job.end(f"slowest error {slowest:.2f} s, {job.bystander_figure(3)}")
