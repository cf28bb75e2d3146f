"""What must not be taken for a loss, and what must not hide one."""

import contextlib
import socket
import threading
from time import sleep

from scenarios.harness.catalogue import scenario
from scenarios.harness.job import PORT, Job
from scenarios.harness.network import ROUTER_ADDRESS, DelayLine, Router, address, between
from scenarios.harness.relay import intercept_calls
from scenarios.harness.system import now, until
from scenarios.harness.verdict import need, verdict
from scenarios.incarnations.rank import Rank, code_of, losses


def send_one(sender: Rank, receiver: Rank, tag: int) -> float:
    receiver.tell(f"receive {sender.rank} {tag}")
    posted_at = now()
    sender.tell(f"send {receiver.rank} {tag}")
    return posted_at


@scenario()
def brief_resets_lose_no_idle_peer(seconds: float = 0.5, control: bool = False) -> str:
    """For half a second, a firewall resets all of an idle rank's TCP. The control drops it."""
    router = Router(3)
    job = Job(Rank, 3, router, POLICY="log").by_hosts().start_all()
    sleep(1)
    action = "drop" if control else "reject with tcp reset"
    router.filter(*(f"{match} ip protocol tcp {action}" for match in between([2], [0, 1])))
    sleep(seconds)
    router.heal()
    sleep(3)
    send_one(job[0], job[2], 5)
    code = code_of(need(job[0].wait("done send", 12), "the send did not end"))
    return verdict(
        code == "ok" and not losses(job), f"the next send is {code}; lost: {losses(job)}"
    )


@scenario()
def a_cut_loses_no_idle_peer(control: bool = False) -> str:
    """A link is cut for 15 s just after its only message. The control cuts a second later."""
    router = Router(2)
    job = Job(Rank, 2, router).by_hosts().start_all()
    send_one(job[0], job[1], 5)
    need(until(lambda: all(rank.log("done") for rank in job), 5, 0.002), "the job does not work")
    sleep(1 if control else 0)
    cut_at = router.cut([0])
    sleep(15)
    router.heal()
    sleep(3)
    send_one(job[0], job[1], 6)
    code = code_of(need(job[0].wait("done send", 12, cut_at), "the second send did not end"))
    return verdict(
        code == "ok" and not losses(job), f"the next send is {code}; lost: {losses(job)}"
    )


@scenario()
def a_hiccup_after_another_loses_nobody(control: bool = False) -> str:
    """One of 24 quiet ranks is cut off for under 5 s, and then from half of them for 1.5 s."""
    router = Router(24)
    job = Job(Rank, 24, router, POLICY="log", FIRST="receive -1 9", GAP_MS=1000)
    job.by_hosts().start_all()
    tries = [(4.8, 0.2), (4.5, 0.2), (4.8, 0.4), (4.7, 0.2), (4.85, 0.3), (4.6, 0.2), (4.8, 0.3)]
    for length, calm in tries[:3] if control else tries:
        sleep(5.3)
        cut_at = router.cut([0])
        sleep(length)
        need(router.heal() - cut_at < 5, "the cut took too long")
        sleep(calm)
        if not control:
            router.cut([0], range(12, 24))
        sleep(1.5)
        router.heal()
        sleep(3)
        if losses(job):
            return verdict(False, f"after {length} s, and {calm} s of calm: {losses(job)[0]}")
    return "nobody was lost"


@scenario()
def a_close_is_no_loss_when_its_witness_dies(control: bool = False) -> str:
    """While rank 2 is cut off for 3 s, rank 0 closes, and rank 1, which alone has heard, crashes.

    Rank 2's receive from rank 0 must fail with `peer_left`. In the control, rank 1 lives.
    """
    router = Router(3)
    for attempt in range(1, 6):
        job = Job(Rank, 3, router, POLICY="log")
        job.by_hosts(f"{address(rank)}:{PORT + attempt}" for rank in range(3)).start_all()
        job[2].tell("receive 0 9")
        sleep(0.9 + attempt / 10)
        cut_at = router.cut([2])
        sleep(1)
        job[0].tell("close")
        job[0].wait("closed", 1.5)  # It may rightly wait for rank 2.
        if not control:
            job[1].kill()
        sleep(cut_at + 3 - now())
        router.heal()
        done = need(job[2].wait("done receive", 12), "the receive did not end")
        if code_of(done) != "peer_left":
            return verdict(False, f"try {attempt}: {done.text}")
        for rank in job:
            rank.kill()
    return "the receive ended with peer_left in all 5 tries"


@scenario("with_a_detour", ranks=3)
@scenario("without_one", ranks=2)
def a_proxy_hides_no_cut(ranks: int, control: bool = False) -> str:
    """The link behind a TCP proxy that keeps the caller's port is cut.

    Within 10 s a message goes round it, or the receive fails if there is no third rank.
    """
    job = Job(Rank, ranks, Router(ranks)).by_hosts()
    is_cut = threading.Event()

    def pump(source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if not is_cut.is_set():
                    sink.sendall(data)
        with contextlib.suppress(OSError):
            if not is_cut.is_set():
                sink.shutdown(socket.SHUT_WR)

    def relay(caller: socket.socket, target: str) -> None:
        with caller, socket.socket() as callee:
            if is_cut.is_set():
                return pump(caller, callee)
            callee.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            callee.bind((ROUTER_ADDRESS, 0 if control else caller.getpeername()[1]))
            callee.connect((target, PORT))
            answers = threading.Thread(target=pump, args=(callee, caller))
            answers.start()
            pump(caller, callee)
            answers.join()

    intercept_calls(relay, between([0, 1], [0, 1])[0])
    job.start_all()
    send_one(job[1], job[0], 4)
    job[0].tell("receive 1 5")
    need(job[1].wait("done send", 5), "the job does not work")
    sleep(5)
    is_cut.set()
    cut_at = now()
    if ranks > 2:
        job[1].tell("send 0 5")
    if not (done := job[0].wait("done receive", 40, cut_at)):
        return verdict(False, "the receive is still pending 40 s after the cut")
    is_right = code_of(done) == ("ok" if ranks > 2 else "peer_lost") and done.at - cut_at < 10
    return verdict(is_right, f"after {done.at - cut_at:.1f} s: {done.text}")


@scenario()
def a_long_round_trip_hangs_nothing(control: bool = False) -> str:
    """A `peer_timeout` of 30 s allows a round trip of 4.4 s. A message must complete or fail."""
    router = Router(2)
    job = Job(Rank, 2, router, LANDFALL_PEER_TIMEOUT="30s").by_hosts().start_all()
    send_one(job[0], job[1], 5)
    need(job[0].wait("done send", 5), "the job does not work")
    DelayLine(router).set(2 if control else 4.4)
    sleep(12)
    posted_at = send_one(job[0], job[1], 6)
    done = job[0].wait("done send", 75, posted_at)
    return verdict(done, f"after {now() - posted_at:.1f} s, the send is {code_of(done)}")
