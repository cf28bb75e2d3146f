"""Buffers that are slow or unusable."""

from time import sleep

from scenarios.harness.catalogue import scenario
from scenarios.harness.system import KIB, MIB, now, until
from scenarios.harness.verdict import verdict
from scenarios.stress.job import RECORD, TILE, StressJob, expect_drained, slowest_error


@scenario()
def cold_buffers() -> str:
    """8 GiB of tiles go into mapped files and untouched memory."""
    job = StressJob(4, LARGEST=TILE).start_all()
    job.add_bystander(3)
    began = now()
    job[0].receive(1, 1, TILE, 16, window=4, mode="file")
    job[0].receive(2, 1, TILE, 16, window=4, mode="cold")
    for sender in job.others(0, 3):
        sender.send(0, 1, TILE, 16)
    expect_drained(job.others(0, 3), 120)
    return job.end_healthy(f"{now() - began:.1f} s, {job.bystander_figure(3)}")


def stall_a_receive(size: int, seconds: int, others_sizes: list[int], gap_ms: int) -> StressJob:
    """Rank 0's buffer for rank 1 pages in late. Ranks 2 to 4 have nothing to do with that."""
    job = StressJob(5, LARGEST=max(size, 4 * MIB)).start_all()
    for rank in 2, 3, 4:
        job.stream(rank, 0, others_sizes, gap_ms=gap_ms)
    sleep(1)
    job[0].receive(1, 7, size, mode=f"stall{seconds}")
    job[0].sync()
    job[1].send(0, 7, size)
    return job


@scenario("record", size=RECORD)
@scenario("tile", size=TILE)
def a_stalled_page_loses_nobody(size: int) -> str:
    """One receive buffer's page fault takes 8 s."""
    job = stall_a_receive(size, 8, [RECORD, 4 * MIB], gap_ms=20)
    sleep(11)
    return job.end_healthy(f"{job.failures()} errors")


@scenario()
def a_stalled_page_delays_no_error() -> str:
    """While one receive buffer's page fault takes 15 s, another sender crashes."""
    job = stall_a_receive(TILE, 15, [4 * MIB], gap_ms=0)
    sleep(0.5)
    fault = job[2].kill()
    sleep(18)
    return job.end(f"slowest error {slowest_error([job[0]], [2], fault):.1f} s")


@scenario("scribbled_send", size=TILE, sent="scribbled")
@scenario("unmapped_send", size=4 * MIB, sent="unmapped")
@scenario("unmapped_tile", size=4 * MIB, received="unmapped")
@scenario("unmapped_record", size=8 * KIB, received="unmapped")
def a_misused_buffer_hangs_nothing(size: int, sent: str = "plain", received: str = "plain") -> str:
    """The application overwrites or unmaps a posted buffer. Any outcome but a hang will do."""
    job = StressJob(2, LARGEST=TILE).start_all()
    job[1].receive(0, 1, size, mode=received)
    job[1].sync()
    job[0].send(1, 1, size, mode=sent)
    has_ended = until(lambda: all(rank.checked or rank.status for rank in job), 20)
    return verdict(
        has_ended,
        f"send and receive: {[rank.status or rank.operations()[0].state for rank in job]}",
    )
