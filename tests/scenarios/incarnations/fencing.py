"""Once a replacement has joined, nobody takes the old process's messages, and that one is told."""

import random
from pathlib import Path
from time import sleep

from scenarios.harness.catalogue import scenario
from scenarios.harness.job import PORT, Job
from scenarios.harness.network import Router
from scenarios.harness.process import Process
from scenarios.harness.system import now, until
from scenarios.harness.verdict import expect, need, verdict
from scenarios.incarnations.rank import Rank, code_of, reaches, start_on_spare_host


@scenario()
def a_partition_keeps_no_old_process_in_the_job(control: bool = False) -> str:
    """Ranks 1 and 2 are cut off from rank 0 and from rank 1's replacement, for 15 s.

    Once that `join` has returned, rank 2 receives nothing from the old process, which the control
    stops beforehand.
    """
    router = Router(4)
    job = Job(Rank, 3, router).by_hosts().start_all()
    old = job[1]
    need(reaches(old, job[2]), "the job does not work")
    router.cut([1, 2])
    if control:
        old.pause()
    new = start_on_spare_host(job, 1)
    if not new.join(15):
        router.heal()
    need(new.join(), "the replacement did not join")
    sleep(15)
    late = job[2].received(old, new.joined_at)
    return verdict(not late, f"rank 2 completed {len(late)} receives from the old process too late")


class Flood(Process):
    def prepare(self) -> list[str]:
        return ["incarnations_flood"]

    def stop_in_user_code(self) -> None:
        """Tries until a stop catches the library's control thread outside a system call."""
        threads = Path(f"/proc/{self.pid}/task").iterdir()
        thread = next(one for one in threads if (one / "comm").read_text().startswith("lf-control"))
        for _ in range(300):
            self.pause()
            until(lambda: (thread / "stat").read_text().split()[2] == "T", 1, 0.0005)
            if (thread / "syscall").read_text().startswith("-1"):
                return
            self.resume()
            sleep(random.random() * 0.004)
        self.pause()


@scenario()
def a_stopped_receiver_pushes_no_old_message(control: bool = False) -> str:
    """Busy receivers are stopped, their sender is replaced, and they wake.

    None may push a completion for an old message after the replacement's `join` has returned. In
    the control, they are idle when they are stopped.
    """
    stops, ends_at = 0, now() + (20 if control else 90)
    while now() < ends_at:
        job = Job(Flood, 8).by_hosts(f"127.0.0.1:{PORT + stops + rank}" for rank in range(8))
        old, receivers = job.start_all()[1], job.others(0, 1)
        sleep(0.3)
        if control:
            old.kill()
            sleep(0.5)
        for receiver in receivers:
            receiver.pause() if control else receiver.stop_in_user_code()
        old.kill()
        stops += len(receivers)
        job.start(1).join(1)  # It should wait for the stopped ranks.
        sleep(0.5)
        for receiver in receivers:
            receiver.resume()
        joined_at = need(job[1].join(), "the replacement did not join")
        sleep(1)
        for receiver in receivers:
            receiver.tell(str(old.id))
            late = float(need(receiver.wait("last", 10), "no report").words[1]) - joined_at
            expect(late <= 0, f"rank {receiver.rank} pushed an old message {late:.2f} s too late")
        for process in job:
            process.kill()
    return f"{stops} stops"


@scenario()
def a_hung_old_process_answers_for_nobody(control: bool = False) -> str:
    """A replaced rank 1 lingers on its port. Then rank 0 sends, is stopped, and is replaced.

    The new rank 1 must not get the old rank 0's message. The control kills the lingering process.
    """
    job = Job(Rank, 2, Router(2)).by_hosts().start_all()
    job[1].tell("hang")
    need(job[1].wait("hanging", 5), "the worker did not hang")
    if control:
        job[1].kill()
    old, survivor = job[0], job.start(1)
    need(survivor.join() and old.wait("event readmitted", 10), "the first replacement failed")
    sleep(2)
    old.tell("send 1 5")
    sleep(0.3)
    old.pause()
    new = job.start(0)
    if not new.join(20):
        return f"the replacement did not claim to have joined: {new.last_words}"
    sleep(1)
    survivor.tell("receive 0 5")
    sleep(0.5)
    new.tell("send 1 5")
    done = need(survivor.wait("done receive", 12), "the receive did not end")
    expect(not survivor.received(old, new.joined_at), "rank 1 received from the old process")
    expect(reaches(new, survivor), "the replacement never reaches rank 1")
    return f"the receive is {code_of(done)}"


@scenario()
def replacements_that_died_evict_no_successor(control: bool = False) -> str:
    """Two replacements die in mid-join on one side of a cut. A third starts on the other side.

    When the cut has healed, the third has the rank and keeps it. In the control, only one dies.
    """
    router = Router(4)
    job = Job(Rank, 3, router, POLICY="eager").by_hosts().start_all()
    job[1].kill()
    router.cut([0, 1])
    for _ in range(1 if control else 2):
        job.start(1).join(1)
        need(job[0].log("event lost 1") and job[1].is_joining, "it is not in mid-join")
        job[1].kill()
    last = start_on_spare_host(job, 1)
    need(job[2].wait("event lost 1", 3), "the last one did not reach its own side")
    router.heal()
    need(last.join(), "the last one did not join")
    told = last.wait("event replaced", 10)
    return verdict(
        not told and reaches(last, job[0]), f"generation {last.generation} was told {told}"
    )


@scenario()
def one_of_two_rivals_keeps_the_rank(control: bool = False) -> str:
    """A rank is replaced once on each side of a partition, which then heals."""
    router = Router(4)
    job = Job(Rank, 3, router, FIRST="mesh", POLICY="eager").by_hosts().start_all()
    job[1].kill()
    if not control:
        router.cut([0, 1])
    rivals = job.start(1), start_on_spare_host(job, 1)
    until(lambda: not any(rival.is_joining for rival in rivals), 10)
    sleep(1)
    router.heal()
    sleep(12)
    winners = [rival for rival in rivals if not rival.was_replaced]
    holds = len(winners) == 1 and winners[0].joined_at
    return verdict(
        holds, f"{len(winners)} of the 2 kept the rank: {[rival.log('join') for rival in rivals]}"
    )


@scenario()
def a_sleeper_is_told_although_its_peers_are_new(control: bool = False) -> str:
    """Rank 1 is stopped and replaced, and then rank 0 is restarted too. The old rank 1 wakes.

    It finds the new rank 0 at the old one's port. Only a rank that it reaches can tell it.
    """
    job = Job(Rank, 2, FIRST="mesh").by_hosts().start_all()
    old = job[1]
    need(reaches(old, job[0]), "the job does not work")
    old.pause()
    need(job.start(1).join(), "the replacement did not join")
    if not control:
        job[0].kill()
        need(job.start(0).join(), "rank 0 did not rejoin")
    need(reaches(job[1], job[0]), "the job does not go on")
    old.resume()
    told = old.wait("event replaced", 20)
    return verdict(told, f"the old process was told {told}")


@scenario()
def a_sleeper_evicts_no_successor(control: bool = False) -> str:
    """A rank is stopped during the first `join`, is replaced, and wakes. It alone is `replaced`."""
    job = Job(Rank, 3, FIRST="mesh")
    job.start(0)
    old = job.start(2)
    sleep(1.5)
    if not control:
        old.pause()
    need(job.start(1).join() and job[0].join(), "the job did not start")
    if control:
        old.join()
        old.pause()
    new = job.start(2)
    need(new.join() and new.generation == 1 and reaches(new, job[0]), "the replacement fails")
    old.resume()
    sleep(10)
    holds = old.was_replaced and not new.was_replaced
    return verdict(
        holds, f"replaced: the old one {old.was_replaced}, the new one {new.was_replaced}"
    )
