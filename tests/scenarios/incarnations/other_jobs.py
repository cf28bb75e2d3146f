"""Two jobs that share hosts, ports or a secret never disturb each other."""

from time import sleep

from scenarios.harness.catalogue import scenario
from scenarios.harness.job import Job
from scenarios.harness.verdict import need, verdict
from scenarios.incarnations.rank import Rank, reaches


def evicted(*ranks: Rank) -> list[int]:
    return [rank.rank for rank in ranks if rank.was_replaced]


def jobs_of_one_user(share_a_secret: bool) -> tuple[Job[Rank], Job[Rank]]:
    """Each has a folder and an id of its own, and they have one range of ports."""
    first, second = (
        Job(Rank, 4, FIRST="mesh", LANDFALL_PORTS="7000-7099", LANDFALL_JOB_ID=name)
        for name in ("first", "second")
    )
    first.env["LANDFALL_SECRET_FILE"] = secret = first.make_secret()
    second.env["LANDFALL_SECRET_FILE"] = secret if share_a_secret else second.make_secret()
    return first, second


@scenario()
def a_second_run_of_one_name_evicts_nobody(control: bool = False) -> str:
    """A running job is started again by mistake. The control gives the second run its own id."""
    job = Job(Rank, 3, FIRST="mesh").by_hosts().start_all()
    first = list(job)
    need(reaches(job[0], job[1]), "the job does not work")
    name = "second" if control else job.env["LANDFALL_JOB_ID"]
    for rank in range(3):
        job.start(rank, LANDFALL_RESTARTED=0, LANDFALL_JOB_ID=name)
    sleep(10)
    return verdict(
        not evicted(*first), f"evicted: {evicted(*first)}; the second: {job[0].log('join')}"
    )


@scenario()
def a_leftover_evicts_nobody_of_the_next_run() -> str:
    """A stopped process of an earlier run wakes among a new run with the same hosts and secret."""
    earlier = Job(Rank, 3, FIRST="mesh").by_hosts().start_all()
    founder = earlier[1]
    founder.pause()
    leftover = earlier.start(1)
    need(leftover.join(), "the first replacement failed")
    founder.kill()
    need(reaches(leftover, earlier[0]), "the job does not work")
    leftover.pause()
    for rank in earlier.others(1):
        rank.kill()
    job = Job(Rank, 3, FIRST="mesh", LANDFALL_SECRET_FILE=earlier.env["LANDFALL_SECRET_FILE"])
    job.by_hosts().start_all()
    need(reaches(job[1], job[0]), "the second run does not work")
    leftover.resume()
    sleep(10)
    return verdict(not evicted(*job), f"when the leftover woke, it evicted {evicted(*job)}")


@scenario()
def a_new_job_evicts_nobody_of_another(control: bool = False) -> str:
    """A job goes on without one of its ranks, whose port a second job of that user then takes."""
    first, second = jobs_of_one_user(share_a_secret=not control)
    first.start_all()[1].kill()
    sleep(1)
    need(reaches(first[0], first[2]), "the survivors do not work")
    second.start_all()
    sleep(6)
    ranks = evicted(*first, *second)
    return verdict(not ranks and reaches(first[0], first[2]), f"evicted: {ranks}")


@scenario()
def a_restarted_rank_joins_no_other_job(control: bool = False) -> str:
    """A job has crashed, and another runs on its ports. The first one's rank 0 is restarted."""
    first, second = jobs_of_one_user(share_a_secret=not control)
    second.incarnations = first.incarnations  # So that every process has a number of its own.
    for rank in first.start_all():
        rank.kill()
    second.start_all()
    stray = first.start(0)
    stray.join()
    sleep(2)
    mixed = sum(len(rank.received(stray)) for rank in second)
    return verdict(
        not mixed and not evicted(*second), f"the second job got {mixed} of its messages"
    )
