"""A replacement finds its job and joins, or says in time that it cannot."""

from time import sleep

from scenarios.harness.catalogue import scenario
from scenarios.harness.job import Job
from scenarios.harness.network import DelayLine, Router, address
from scenarios.harness.system import until
from scenarios.harness.verdict import need, verdict
from scenarios.incarnations.rank import Rank, code_of, reaches, start_on_spare_host


def joins_and_reaches(replacement: Rank, survivor: Rank, seconds: float = 30) -> str:
    if not replacement.join(seconds):
        need(survivor.alive, "the survivor has ended")
        return verdict(False, f"rank {survivor.rank} still runs, but: {replacement.last_words}")
    took = replacement.joined_at - replacement.started_at
    return verdict(
        reaches(replacement, survivor), f"rank {replacement.rank} joined after {took:.1f} s"
    )


@scenario()
def join_ends_beside_a_crash_loop(control: bool = False) -> str:
    """Another rank's restarts every 3 s must not keep a `join` from ending by its timeout."""
    job = Job(Rank, 4, LANDFALL_JOIN_TIMEOUT="10s").by_hosts().start_all()
    for rank in job.others(0):
        rank.kill()
    replacement = job.start(1)
    for _ in range(1 if control else 15):
        if replacement.is_joining:
            job.start(2)
            sleep(3)
            job[2].kill()
    took = need(replacement.wait("join", 15), "join has not ended").at - replacement.started_at
    return verdict(took < 15, f"with a join_timeout of 10 s, join ended after {took:.1f} s")


@scenario()
def one_survivor_among_140_is_found(control: bool = False) -> str:
    """All ranks but one crash, and rank 0 is restarted."""
    job = Job(Rank, 140, POLICY="log", GAP_MS=5000).start_all()
    survivor = 14 if control else 13
    for rank in job.others(survivor):
        rank.kill()
    job.retire(rank.rank for rank in job.others(0, survivor))
    job.start(0).join()
    need(job[survivor].alive, "the survivor has ended")
    return verdict(job[0].joined_at, f"the restarted rank 0: {job[0].log('join')}")


@scenario("to_a_spare_host")
@scenario("to_another_port", by_port=True)
def a_survivor_that_has_moved_is_found(
    by_port: bool = False, size: int = 3, control: bool = False
) -> str:
    """Rank 1 is replaced at an address that the hosts file lacks. Then all others are restarted."""
    job = Job(Rank, size, Router(size + 1), FIRST="mesh", LANDFALL_JOIN_TIMEOUT="25s")
    old = job.by_hosts().start_all()[1]
    if by_port and not control:
        old.pause()
        job.start(1).join()
        old.kill()
    else:
        old.kill()
        job.start(1) if control else start_on_spare_host(job, 1)
    need(
        job[1].join() and job[1].generation == 1 and reaches(job[1], job[0]),
        "the first replacement failed",
    )
    for rank in job.others(1):
        rank.kill()
    for rank in job.others(1):
        job.start(rank.rank)
    return "; ".join(joins_and_reaches(rank, job[1], 35) for rank in job.others(1))


@scenario()
def a_move_shifts_no_default_port(control: bool = False) -> str:
    """The hosts file gives no ports. A host dies, and one of its two ranks moves to the other."""
    hosts, ports = [0, 0, 1, 1], [":24600", ":24601"] * 2
    job = Job(Rank, 4, Router(2), FIRST="mesh", LANDFALL_JOIN_TIMEOUT="25s")
    job.by_hosts(address(host) + port * control for host, port in zip(hosts, ports, strict=True))
    for rank, host in enumerate(hosts):
        job.start(rank, host)
    job.await_joins()
    need(reaches(job[0], job[3]), "the job does not work")
    job[0].kill()
    job[1].kill()
    job.retire([1])
    moved = job.start(0, 1, LANDFALL_HOSTS=job.hosts_file({0: address(1) + ":24602" * control}))
    return joins_and_reaches(moved, job[3], 35)


@scenario()
def a_short_cut_fails_no_rejoin(seconds: float = 4, control: bool = False) -> str:
    """A replacement's link is cut for its first 4 s."""
    router = Router(3)
    job = Job(Rank, 3, router, FIRST="mesh").start_all()
    need(reaches(job[0], job[1]), "the job does not work")
    job[1].kill()
    if not control:
        router.cut([1])
    job.start(1)
    sleep(0 if control else seconds)
    router.heal()
    return joins_and_reaches(job[1], job[0])


@scenario()
def a_replacement_does_not_wait_for_a_cut_off_one(control: bool = False) -> str:
    """Ranks 0 and 1 are restarted, and only rank 0 is cut off from the survivor. Rank 1 joins.

    Rank 0 needs the survivor's answer, so it joins once the cut has healed.
    """
    router = Router(3)
    job = Job(Rank, 3, router, LANDFALL_JOIN_TIMEOUT="20s").by_hosts().start_all()
    job[0].kill()
    job[1].kill()
    if not control:
        router.cut([0], [2])
    job.start(0)
    sleep(0.2)
    figure = joins_and_reaches(job.start(1), job[2])
    router.heal()
    return f"{figure}; {joins_and_reaches(job[0], job[2])}"


@scenario()
def a_job_starts_although_its_root_dies(control: bool = False) -> str:
    """Rank 0 is killed as soon as the job is founded, and restarted. The control waits 0.5 s."""
    router = Router(4)
    job = Job(Rank, 4, router, FIRST="mesh", LANDFALL_JOIN_TIMEOUT="30s")
    DelayLine(router).set(0.1)
    for rank in range(4):
        job.start(rank)
    need(until(job.is_founded, 20, 0.002), "the ranks did not meet")
    sleep(0.5 if control else 0)
    job[0].kill()
    if not (job.start(0).join() or job.start(0).join()):
        return verdict(False, f"both restarts of rank 0 failed: {job[0].last_words}")
    holds = all(rank.join() for rank in job) and reaches(job[0], job[1])
    return verdict(holds, f"rank 0 joined at generation {job[0].generation}")


@scenario()
def quick_restarts_replace_no_sole_process(control: bool = False) -> str:
    """Rank 1 is restarted, and rank 0 too before that has ended. Neither is told `replaced`.

    The control restarts both together. A job with no survivor has ended, so they may be refused.
    """
    router = Router(2)
    line = DelayLine(router)
    for gap in [0] if control else [1.1, 1.15, 1.25]:
        line.set(0)
        job = Job(Rank, 2, router, FIRST="mesh").by_hosts().start_all()
        line.set(0.4)
        for rank in job if control else [job[1]]:
            rank.kill()
        job.start(1)
        sleep(gap)
        job[0].kill()
        job.start(0)
        joined = [bool(rank.join(40)) for rank in job]
        sleep(6)
        if any(rank.was_replaced or rank.is_joining for rank in job) or (
            all(joined) and not reaches(job[1], job[0])
        ):
            return verdict(False, f"with a gap of {gap} s: {[rank.last_words for rank in job]}")
        for rank in job:
            rank.kill()
    return f"nobody was replaced, and in the last try {sum(joined)} joined"


@scenario()
def readmit_outlasts_the_join_of_a_replacement(control: bool = False) -> str:
    """A survivor readmits two lost ranks, which restart on their old ports. Both calls succeed."""
    job = Job(Rank, 3, POLICY="log", FIRST="mesh")
    survivor = (job if control else job.by_hosts()).start_all()[2]
    need(reaches(job[0], survivor) and reaches(job[1], survivor), "the job does not work")
    job[0].kill()
    job[1].kill()
    need(until(lambda: len(survivor.log("event lost")) == 2, 10), "no loss was reported")
    survivor.tell("readmit 0", "readmit 1")
    sleep(1)
    job.start(1)
    sleep(0.3)
    job.start(0)
    job.await_joins()
    need(until(lambda: len(survivor.log("done readmit")) == 2, 12), "readmit did not end")
    codes = [code_of(line) for line in survivor.log("done readmit")]
    return verdict(codes == ["ok", "ok"], f"the calls ended with {codes}")


@scenario()
def a_readmit_that_is_cut_short_hangs_nothing(control: bool = False) -> str:
    """A survivor's `readmit` fails in mid-handshake. The replacement's receive from it ends too."""
    router = Router(2)
    job = Job(Rank, 2, router, POLICY="none").by_hosts().start_all()
    job[1].kill()
    need(job.start(1).join(), "the replacement did not join")
    line = DelayLine(router)
    line.set(0.4)
    sleep(2)
    if control:
        router.cut([1], both_ways=False)
    job[0].tell("readmit 1")
    sleep(0.87)
    router.cut([1], both_ways=False)
    need(code_of(job[0].wait("done readmit", 12)) == "peer_lost", "the cut missed the handshake")
    sleep(4)
    router.heal()
    line.set(0)
    sleep(3)
    job[1].tell("receive 0 5")
    job[0].tell("send 1 5")
    need(code_of(job[0].wait("done send", 5)) == "peer_lost", "rank 0 has not lost rank 1")
    done = job[1].wait("done receive", 40)
    return verdict(done, f"the replacement's receive is {code_of(done)}")


@scenario()
def a_revoked_channel_stays_so_for_replacements(control: bool = False) -> str:
    """Two replacements use a revoked channel as soon as they join. The control waits 0.5 s."""
    job = Job(Rank, 3).by_hosts().start_all()
    job[0].tell("revoke 7")
    sleep(1)
    posts = [f"{verb} {peer} 5 7" for verb in ("receive", "send") for peer in (1, 2)]

    def all_have_ended() -> bool:
        return all(
            len(one.log("done send") + one.log("done receive")) == 4 for one in job.others(0)
        )

    delivered = 0
    for _ in range(40):
        for rank in job.others(0):
            rank.kill()
        pair = [job.start(rank, FIRST="" if control else ";".join(posts)) for rank in (1, 2)]
        job.await_joins()
        if control:
            sleep(0.5)
            for rank in pair:
                rank.tell(*posts)
        need(until(all_have_ended, 12), "operations hang")
        delivered += sum(len(one.received(other)) for one in pair for other in pair)
    return verdict(not delivered, f"in 40 restarts, {delivered} messages were delivered")
