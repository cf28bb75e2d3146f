import struct
from time import sleep
from typing import NamedTuple

from scenarios.harness.catalogue import scenario
from scenarios.harness.job import Job
from scenarios.harness.network import Router
from scenarios.harness.process import Process
from scenarios.harness.system import until
from scenarios.harness.verdict import expect, need, note, verdict

SETTINGS = {"LANDFALL_JOIN_TIMEOUT": 40, "MALLOC_MMAP_MAX_": 0}


class Failure(NamedTuple):
    posted_at: float
    failed_at: float
    peer: int
    is_send: int


class Uneven(Process):
    def prepare(self) -> list[str]:
        return ["load_uneven", str(self.file("failures"))]

    def failures(self) -> list[Failure]:
        layout, data = struct.Struct("ddII"), self.file("failures").read_bytes()
        return [
            Failure(*row) for row in layout.iter_unpack(data[: len(data) - len(data) % layout.size])
        ]


def expect_right_messages(job: Job[Uneven]) -> None:
    for process in job.incarnations:
        expect(not process.log("WRONG"), f"rank {process.rank}: {process.log('WRONG')[:1]}")


@scenario(limit=145)
def errors_come_in_time(ranks: int = 32, control: bool = False) -> str:
    """Whatever involves a stopped peer fails within 10 s, under any load of the job's own.

    32 ranks share four cores, and each keeps about 5,000 transfers in flight. It takes 8 GiB.
    The control paces each rank to 200 messages a second.
    """
    rate = 200 if control else 0
    job = Job(Uneven, ranks, Router(ranks), DEPTH=5000, LARGEST=16e6, RATE=rate, **SETTINGS)
    job.start_all()
    sleep(8)
    fault = job[1].pause()
    sleep(20)
    for process in job:
        process.kill()
    expect_right_messages(job)

    failures = [
        (one, process.rank) for process in job for one in process.failures() if one.peer == 1
    ]
    need(failures, "nothing failed")
    delays = [(one.failed_at - max(one.posted_at, fault), rank) for one, rank in failures]
    late = [rank for delay, rank in delays if delay > 10]
    told = [line.at - fault for process in job for line in process.log("lost 1 ")]
    note(f"{len(told)} ranks had `lost` within {max(told, default=0):.1f} s")
    return verdict(
        not late,
        f"{len(late)} of {len(delays)} errors took over 10 s, at ranks {sorted(set(late))}; "
        f"the slowest took {max(delays)[0]:.1f} s",
    )


@scenario(limit=145)
def no_old_error_follows_readmitted(control: bool = False) -> str:
    """After `readmitted`, no operation of the old session is still pending, to fail later.

    Three ranks each have 50,000 blocks in flight, on 1 Gbit/s links. One is killed and started
    again at once, 10 times. It takes 4 GiB. The control waits until the crash has been noticed.
    """
    router = Router(3)
    for host in router.hosts:
        router.shape(host, "1000mbit", queue_ms=10)
    load = {"BLOCK_SHARE": 1, "TILE_SHARE": 0, "LARGEST": 1e6, "ROOM": 1e12, "SKEW": 0}
    job = Job(Uneven, 3, router, **load, **SETTINGS).start_all()
    for _ in range(10):
        sleep(0.5)
        job[2].kill()
        sleep(7 if control else 0)
        job.start(2)
        need(until(lambda: len(job[2].log("first")) == 2, 20, 0.1), "the replacement got nothing")
    sleep(1)
    expect_right_messages(job)
    leftovers = job[0].log("leftover") + job[1].log("leftover")
    return verdict(not leftovers, f"{len(leftovers)} old operations failed after `readmitted`")
