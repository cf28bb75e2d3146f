"""What a dead link costs the two ranks that were using it."""

from time import sleep

from scenarios.harness.catalogue import scenario
from scenarios.harness.network import Router, between
from scenarios.harness.system import MIB
from scenarios.harness.verdict import expect, need
from scenarios.stress.job import MIX, RECORD, StressJob
from scenarios.stress.rank import SEND

LARGE = "meta length > 1000"


@scenario("both_ways")
@scenario("one_way", both_ways=False)
@scenario("large_packets", only=LARGE)
@scenario("large_packets_one_way", only=LARGE, both_ways=False)
@scenario("large_packets_of_records", only=LARGE, sizes=[RECORD])
@scenario("large_packets_of_tiles", only=LARGE, sizes=[8 * MIB])
def a_dead_link_costs_under_three_seconds(
    only: str = "", both_ways: bool = True, sizes: tuple[int, ...] = MIX, ranks: int = 12
) -> str:
    """Two ranks stream to each other, and the link between them drops packets for good."""
    router, one, other = Router(ranks), 0, ranks // 2
    job = StressJob(ranks, router, LARGEST=8 * MIB).start_all()
    job.stream(one, other, sizes, gap_ms=20)
    job.stream(other, one, sizes, gap_ms=20)
    sleep(2)
    router.filter(*(f"{match} {only} drop" for match in between([one], [other], both_ways)))
    sleep(12)
    sends = [send for rank in (one, other) for send in job[rank].operations() if send.kind == SEND]
    longest = max(send.done_at - send.posted_at for send in sends if send.completions)
    need(longest > 1, "no send was held up")
    expect(longest < 3 and not job.failures(), "a send has failed, or was held up for too long")
    return job.end(f"the slowest send took {longest:.2f} s")
