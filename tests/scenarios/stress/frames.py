"""Single frames are damaged, lost, held back or replayed."""

import collections
import contextlib
import socket
from collections.abc import Callable
from threading import Event
from time import sleep

from scenarios.harness.catalogue import scenario
from scenarios.harness.job import PORT
from scenarios.harness.network import Router, address
from scenarios.harness.system import MIB, now, until
from scenarios.harness.verdict import expect, need, note
from scenarios.stress.job import MIX, RECORD, TILE, StressJob, expect_drained, expect_spared
from scenarios.stress.proxy import Proxy, Way, name_of, wire

# What it hits, in which kind of frame, and how. None holds the frame back behind the next.
Damage = tuple[str, str, Callable[[bytearray], None] | None]


def flip(offset: int) -> Callable[[bytearray], None]:
    def change(frame: bytearray) -> None:
        frame[offset] ^= 0x10

    return change


def swap_pages(frame: bytearray) -> None:
    start, middle, end = (wire().header_bytes + 4096 * pages for pages in range(3))
    frame[start:end] = frame[middle:end] + frame[start:middle]


DAMAGE: list[Damage] = [
    ("payload", "eager", flip(500)),
    ("payload", "chunk", flip(5000)),
    ("length", "eager", flip(27)),
    ("length", "announce", flip(28)),
    ("length", "chunk", flip(26)),
    ("tag", "eager", flip(8)),
    ("payload", "heartbeat", flip(60)),
    ("tag", "announce", flip(8)),
    ("id", "confirm", flip(16)),
    ("offset", "grant", flip(10)),
    ("pages", "chunk", swap_pages),
    ("order", "chunk", None),
]
DAMAGE_TO_HEADS: list[Damage] = [
    ("payload", "push", flip(5000)),
    ("length", "push", flip(25)),
    ("long length", "push", flip(27)),
    ("offset", "push", flip(9)),
    ("id", "push", flip(16)),
    ("last", "push", flip(36)),
    ("head size", "announce", flip(38)),
    ("pages", "push", swap_pages),
    ("order", "push", None),
]


@scenario(kinds=DAMAGE, piece="chunk")
@scenario("heads", kinds=DAMAGE_TO_HEADS, piece="push")
def damaged_frames(kinds: list[Damage], piece: str) -> str:
    """Each field of each kind of frame is damaged eight times, under load."""
    job = StressJob(4, Router(4))
    due: list[Damage] = []
    hits: collections.Counter[str] = collections.Counter()
    held_back: dict[Way, bytearray] = {}

    def damage(way: Way, frame: bytearray) -> bytearray:
        name = name_of(frame)
        if name == piece and way in held_back:
            return frame + held_back.pop(way)
        if due and name == due[0][1] and (name != piece or len(frame) > 9000):
            what, _, change = due.pop()
            hits[f"{what} of {name}"] += 1
            if change is None:
                held_back[way] = frame
                return bytearray()
            change(frame)
        return frame

    Proxy(damage)
    for sender in job.start_all().others(0):
        for tag in 1, 17:
            job.stream(sender.rank, 0, [*MIX, 4 * MIB], tag, gap_ms=20)
    for kind in kinds * 8:
        due.append(kind)
        until(lambda: not due, 3, 0.01)
        due.clear()
        sleep(0.25)
    for rank in job:
        rank.tell("stop_sending")
    expect_drained(job.others(0), 12)
    expect(len(hits) == len(kinds), f"the proxy did not inject every kind: {hits}")
    peak = job[0].memory_mib("VmHWM")
    return job.end(f"{hits.total()} corruptions, {job.failures()} errors, peak {peak:.0f} MiB")


@scenario("confirm", kind="confirm", largest=TILE)
@scenario("push", kind="push", largest=MIB)
def a_reset_in_place_of_a_frame(kind: str, largest: int) -> str:
    """Every fourth frame of one kind becomes a reset. Messages still come once and in order."""
    job = StressJob(2, Router(2), LARGEST=TILE)
    seen = 0

    def reset(_: Way, frame: bytearray) -> bytearray | None:
        nonlocal seen
        seen += name_of(frame) == kind
        return None if name_of(frame) == kind and seen % 4 == 0 else frame

    Proxy(reset)
    job.start_all()
    sizes = [largest, RECORD, 0]
    job[1].receive(0, 1, largest, 60, window=4)
    job[0].send(1, 1, sizes, 60, window=4)
    expect_drained(job, 120)
    receives = job[1].operations()
    sizes_got = [one.size for one in receives if not one.code]
    expect(sizes_got == (sizes * 20)[: job[1].succeeded], "messages are out of order")
    expect(sorted(receives, key=lambda one: one.order) == receives, "completions are out of order")
    expect(seen >= 4, "the proxy reset nothing")
    return job.end(f"{seen // 4} resets, {job.failures()} errors")


@scenario("record", kind="eager", size=RECORD)
@scenario("head", kind="push", size=MIB)
@scenario("tile", kind="chunk", size=5 * MIB)
def a_relay_swallows_one_direction(kind: str, size: int) -> str:
    """From one frame on, a relay acknowledges one direction of a connection but passes nothing."""
    job = StressJob(2, Router(2))
    is_armed = Event()
    swallowed: list[Way] = []

    def swallow(way: Way, frame: bytearray) -> bytearray:
        if not swallowed and name_of(frame) == kind and is_armed.is_set():
            swallowed.append(way)
        return bytearray() if way in swallowed else frame

    def time_a_message(limit: float) -> float:
        began = now()
        job[1].receive(0, 1, size)
        job[0].send(1, 1, size)
        expect_drained(job, limit)
        return now() - began

    Proxy(swallow)
    job.start_all()
    time_a_message(5)
    is_armed.set()
    took = time_a_message(45)
    need(swallowed, f"there was no {kind} frame")
    expect(took < 10.5, "it was neither repaired nor reported in time")
    return job.end(f"{[rank.operations()[1].state for rank in job]} after {took:.1f} s")


@scenario(sizes=MIX, block=MIB)
@scenario("heads", sizes=[RECORD], block=330_001, must_hold="push")
def old_frames_arrive_after_quick_restarts(
    sizes: list[int], block: int, must_hold: str = ""
) -> str:
    """A rank restarts five times in a second, each time with an earlier clock.

    The frames of its old processes are held back until the newest has joined. With
    `must_hold`, that begins at such a frame.
    """
    job = StressJob(4, Router(4), READMIT=1, RECORDS=1 << 17)
    old_incarnations: set[bytes] = set()
    armed, released, late = Event(), Event(), collections.Counter[str]()

    def hold(way: Way, frame: bytearray) -> bytearray:
        if armed.is_set() and way.sender == address(1) and name_of(frame) == must_hold:
            old_incarnations.add(way.incarnation)
        if way.incarnation in old_incarnations:
            released.wait()
            late[name_of(frame)] += 1
        return frame

    proxy = Proxy(hold)
    survivors = job.start_all().others(1)
    job.mesh(sizes)
    for survivor in survivors:
        # A rank at which a block is waiting invites no heads.
        takes_heads = must_hold and survivor is survivors[0]
        job[1].send(survivor.rank, 50, [RECORD] if takes_heads else [RECORD, block], 20)
        survivor.send(1, 51, [RECORD, block], 20)
        if takes_heads:
            job.stream(1, survivor.rank, [block], tag=2, window=1, gap_ms=50)
    sleep(1)
    armed.set()
    # A head that the proxy has delayed is followed by a rest of up to 10 s.
    need(not must_hold or until(lambda: old_incarnations, 12), f"no {must_hold} frame was sent")
    armed.clear()
    founder = job[1]
    for lag in range(20, 120, 20):
        old_incarnations.update(way.incarnation for way in proxy.ways if way.sender == address(1))
        sleep(0.03)
        job[1].kill()
        earlier_clock = ["unshare", "--time", "--fork", "--kill-child", f"--monotonic=-{lag}"]
        job.start(1, 1, earlier_clock, CLOCK_LAG=lag)
        job.rejoin_mesh(1, sizes, gap_ms=5)
        for survivor in survivors:
            job[1].send(survivor.rank, 50, RECORD, 2)
        sleep(0.15)
    job.await_joins()
    sleep(0.5)
    released.set()
    sleep(1)
    for survivor in survivors:
        survivor.receive(1, 50, MIB, 10)
        job[1].receive(survivor.rank, 51, MIB, 10)
    before, slowest = job[1].succeeded, 0.0
    sleep(8)
    for survivor in survivors:
        senders = [one.sender for one in survivor.operations() if one.tag == 50 and one.completions]
        expect(senders == [job[1].id] * 2, f"unmatched messages came from incarnations {senders}")
        old_sends = [one for one in survivor.operations() if one.tag == 51]
        expect(all(one.code for one in old_sends), "old sends moved to the new incarnation")
        slowest = max(slowest, *(one.done_at - founder.killed_at for one in old_sends))
    note("frames that were released late:", dict(late))
    expect(late[must_hold] if must_hold else late, "the proxy held no old frame")
    expect(job[1].succeeded > before + 1000 and slowest < 10, "the newest does not communicate")
    expect_spared(survivors)
    return job.end(f"slowest error {slowest:.2f} s")


@scenario()
def replayed_connections_get_no_answer() -> str:
    """What old processes said on each connection is played again to every rank."""
    job = StressJob(3, Router(3), READMIT=1)
    proxy = Proxy(records=True)
    job.start_all().mesh([RECORD, 200_001])
    sleep(2)
    job[0].kill()
    job[2].kill()
    recordings = [bytes(way.opening) for way in proxy.ways if len(way.opening) > 1]
    frames = sum((way.opening_frames for way in proxy.ways), collections.Counter[str]())
    job.start(0)
    job.start(2)
    job.await_joins()
    for rank in 0, 2:
        job.rejoin_mesh(rank, [RECORD], room=200_001)
    sleep(2)
    failures, challenged, answered = job.failures(), 0, 0
    for recording in recordings:
        for rank in range(3):
            call = socket.create_connection((address(rank), PORT), 2)
            with call, contextlib.suppress(OSError):
                call.sendall(recording[:1])
                challenged += call.recv(32).startswith(b"LANDFALL")
                call.sendall(recording[1:])
                answered += len(call.recv(1))
    sleep(1)
    expect(job.failures() == failures, "a replay failed operations")
    expect(not answered, f"{answered} replays were answered")
    expect(challenged == 3 * len(recordings) > 0, "not every connection was replayed")
    expect(frames["eager"] and frames["push"], f"the recordings lack a kind of frame: {frames}")
    return job.end(f"{challenged} replayed connections")
