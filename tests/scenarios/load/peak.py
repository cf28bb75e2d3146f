from time import sleep

from scenarios.harness.catalogue import scenario
from scenarios.harness.job import Job
from scenarios.harness.network import Router
from scenarios.harness.system import now, until
from scenarios.harness.verdict import expect, need
from scenarios.load.errors import SETTINGS, Uneven, expect_right_messages

HUB = 0
IN_FLIGHT = 50_000


def traffic(process: Uneven, figure: str) -> dict[int, int]:
    """The newest counts of `pending` transfers or of `records` received, by peer."""
    rows = (line.words for line in process.log("traffic "))
    return {int(row[1]): int(row[row.index(figure) + 1]) for row in rows}


def reach_peak(ranks: int, mbits: int, queue_ms: int) -> tuple[Router, Job[Uneven], float]:
    """Also gives how full the link to the hub is. Its peers' own links are full too."""
    router, link = Router(ranks), f"rate {mbits}mbit burst {max(mbits, 16)}kb latency {queue_ms}ms"
    for host in router.hosts:
        router.limit_rate(host, link, link)
    load = {"DEPTH": 90_000, "LARGEST": 16e6, "ROOM": 1e12, "RECORD_MS": max(200 // mbits, 1)}
    job = Job(Uneven, ranks, router, **load, **SETTINGS).start_all()

    def least_depth() -> int:
        return min(sum(traffic(process, "pending").values()) for process in job)

    need(until(lambda: least_depth() >= IN_FLIGHT, 30, 0.2), f"a rank has only {least_depth()}")
    began, before = now(), router.bytes_to(HUB)
    sleep(10)
    fullness = (router.bytes_to(HUB) - before) * 8 / (mbits * 1e6) / (now() - began)
    need(fullness > 0.6, f"the hub's link is only {fullness:.0%} full")
    return router, job, fullness


@scenario("hub_is_killed", fault="kill", victim=HUB)
@scenario("hub_is_paused", fault="pause", victim=HUB)
@scenario("hub_is_cut_off", fault="cut", victim=HUB)
@scenario("rank_is_killed", fault="kill", victim=1)
@scenario("rank_is_paused", fault="pause", victim=1)
@scenario("rank_is_cut_off", fault="cut", victim=1)
def fault_at_peak(
    fault: str, victim: int, ranks: int = 8, mbits: int = 50, queue_ms: int = 20
) -> str:
    """Each rank has 50,000 transfers in flight or more, over links that are full, and rank 0 is a
    hub. All that involve the victim fail within 10 s, no other fails, and every byte is right."""
    router, job, fullness = reach_peak(ranks, mbits, queue_ms)
    at = now()
    if fault == "cut":
        router.cut([victim])
    else:
        job[victim].pause() if fault == "pause" else job[victim].begin_to_kill()
    sleep(12)
    healthy = job.others(victim)
    records = [traffic(process, "records") for process in healthy]
    sleep(10)

    delays = []
    for process, earlier in zip(healthy, records, strict=True):
        name, failures = f"rank {process.rank}", process.failures()
        expect(process.alive, f"{name} has ended: {process.last_words}")
        lost = {one.peer for one in failures} | {int(x.words[1]) for x in process.log("lost ")}
        expect(lost == {victim}, f"{name} lost {lost}: {process.log('lost ')}")
        expect(all(one.failed_at > at for one in failures), f"{name} had errors before the fault")
        expect(not traffic(process, "pending")[victim], f"{name} still waits for the victim")
        for peer, count in traffic(process, "records").items():
            is_live = peer in (victim, process.rank) or count > earlier[peer]
            expect(is_live, f"{name} has had no record from rank {peer} for 10 s")
        delays += [one.failed_at - max(one.posted_at, at) for one in failures]
    if fault == "cut":
        delays += [one.failed_at - max(one.posted_at, at) for one in job[victim].failures()]
        expect(not any(traffic(job[victim], "pending").values()), "the victim still waits")
    expect_right_messages(job)
    slowest = max(delays, default=0)
    expect(slowest <= 10, f"an error took {slowest:.1f} s")
    return f"{len(delays)} errors within {slowest:.1f} s; the hub's link was {fullness:.0%} full"


@scenario("hub_is_paused", is_cut=False)
@scenario("hub_is_cut_off", is_cut=True)
def hiccup_at_peak(is_cut: bool, ranks: int = 8, mbits: int = 50, queue_ms: int = 20) -> str:
    """Under the same load, a fault of 4.5 s costs only time."""
    router, job, fullness = reach_peak(ranks, mbits, queue_ms)
    router.cut([HUB]) if is_cut else job[HUB].pause()
    sleep(4.5)
    router.heal() if is_cut else job[HUB].resume()
    sleep(15)
    for process in job:
        is_well = process.alive and not process.failures() and not process.log("lost ")
        expect(is_well, f"rank {process.rank} has failed: {process.log('lost ')[:1]}")
    expect_right_messages(job)
    return f"the hub's link was {fullness:.0%} full"
