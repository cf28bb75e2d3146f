"""Shows that the checker can fail, by planting faults in a run's buffers and records."""

import collections
import ctypes
import mmap
from collections.abc import Callable, Iterator
from typing import NamedTuple

from scenarios.harness.catalogue import scenario
from scenarios.harness.codes import Code, Delivery
from scenarios.harness.verdict import expect, need
from scenarios.history.plan import Plan
from scenarios.history.random_load import record_a_run
from scenarios.history.recorded_job import RecordedJob
from scenarios.history.records import Header, Kind, Record

SECOND = 10**9
OVER_LIMIT = 64
LOAD = {
    "FLOWS": 8,
    "BURST": 300,
    "LARGEST": 3_000_000,
    "HANDLER_SHARE": 25,
    "COMMON_TAG_SHARE": 50,
    "COLLECTIVE_SHARE": 80,
    "CANCELLED_SHARE": 30,
}


class Edit(NamedTuple):
    target: Record | Header
    field: str
    value: int


# What is wrong, the start of the rule that must catch it, and the edits that make it so.
Plant = tuple[str, str, list[Edit]]


def put(target: Record | Header, **values: int) -> list[Edit]:
    return [Edit(target, field, value) for field, value in values.items()]


def swap(one: Record, other: Record, *fields: str) -> list[Edit]:
    pairs = (one, other), (other, one)
    return [Edit(to, field, getattr(source, field)) for to, source in pairs for field in fields]


class Records:
    """The files of a run with one long kill, mapped for writing."""

    def __init__(self, job: RecordedJob) -> None:
        self.headers: dict[int, Header] = {}
        self.lists: dict[int, list[Record]] = {}
        for client in job.incarnations:
            with client.file("records").open("r+b") as file:
                memory = mmap.mmap(file.fileno(), 0)
            self.headers[client.id] = Header.from_buffer(memory)
            offsets = range(ctypes.sizeof(Header), len(memory), ctypes.sizeof(Record))
            self.lists[client.id] = [Record.from_buffer(memory, offset) for offset in offsets]
            for index, record in enumerate(self.lists[client.id]):
                record.owner, record.index = self.headers[client.id], index

        lines = (job.folder / "faults").read_text().splitlines()
        kills = [list(map(int, line.split()[1:4])) for line in lines if line.startswith("kill ")]
        self.killed_at, self.replaced_at, self.dead = next(
            (began, ended, self.headers[number])
            for began, ended, number in kills
            if self.headers[number].records > 500 and ended - began > 10.2 * SECOND
        )
        hit = {self.headers[number].rank for _, _, number in kills}
        self.spared = [number for number, header in self.headers.items() if header.rank not in hit]

    def completed(self, kind: Kind) -> Iterator[Record]:
        for number in self.spared:
            yield from (one for one in self.lists[number] if one.kind == kind and one.completions)

    def first(self, kind: Kind, test: Callable[[Record], object] = bool) -> Record:
        return next(filter(test, self.completed(kind)))

    def send_of(self, receive: Record) -> Record:
        number, index = divmod(int(receive.payload_id), 1 << 32)
        return self.lists[number][index]

    def streams(self) -> list[list[Record]]:
        """The receives that succeeded at both ends, by receiver, sender, channel and tag."""
        streams = collections.defaultdict(list)
        for one in self.completed(Kind.RECEIVE):
            if not one.code and one.size_got >= 8 and one.payload_id >> 32 in self.spared:
                send = self.send_of(one)
                if send.completions and not send.code:
                    streams[one.owner.rank, one.peer, one.channel, one.tag].append(one)
        return list(streams.values())


def plants_in_messages(run: Records) -> list[Plant]:
    streams = run.streams()
    first, second = next(stream for stream in streams if len(stream) > 1)[:2]
    send, second_send = run.send_of(first), run.send_of(second)
    lone = next(one for one, *rest in streams if not rest and 1 << 20 < one.tag < 1 << 60)
    long_ago = lone.queued_at - 12 * SECOND
    late_place = send.queue_place + 1 if first.owner is send.owner else first.queue_place
    return [
        (
            "a message delivered twice",
            "nothing is delivered twice",
            put(second, payload_id=first.payload_id, size_got=first.size_got),
        ),
        ("a confirmed message that nobody got", "a successful send", put(first, code=Code.closed)),
        (
            "a message that nobody sent",
            "a receive holds",
            put(first, payload_id=first.payload_id + (1 << 31)),
        ),
        ("a short message", "a receive holds", put(first, size_got=first.size_got + 1)),
        ("receives out of order", "receives enter", swap(first, second, "queue_place")),
        ("sends out of order", "sends enter", swap(send, second_send, "queue_place")),
        (
            "messages in each other's receives",
            "a message goes to the oldest",
            swap(first, second, "queue_place", "payload_id", "size_got"),
        ),
        (
            "a send confirmed early",
            "a send succeeds only",
            put(first, queued_at=send.queued_at + 1000, queue_place=late_place),
        ),
        (
            "not_delivered, yet received",
            "not_delivered",
            put(send, code=Code.peer_lost, delivery=Delivery.not_delivered),
        ),
        ("two completions", "exactly one completion", put(first, completions=2)),
        (
            "a hang",
            "a send and a receive that fit",
            put(lone, called_at=long_ago) + put(run.send_of(lone), called_at=long_ago),
        ),
        (
            "peer_lost from a live peer",
            "peer_lost and peer_left only",
            put(send, code=Code.peer_lost, delivery=Delivery.unknown),
        ),
        (
            "too_large at one end",
            "too_large and rejected",
            put(run.send_of(lone), code=Code.too_large, delivery=Delivery.not_delivered)
            + put(lone, code=Code.closed),
        ),
    ]


def plants_in_outcomes(run: Records) -> list[Plant]:
    def is_cut_by_the_kill(send: Record) -> bool:
        was_pending = send.called_at < run.killed_at + SECOND // 10
        return bool(send.code == Code.peer_lost and send.peer == run.dead.rank and was_pending)

    def succeeded_with_others(collective: Record) -> bool:
        return not collective.code and collective.ranks.bit_count() > 1

    failed = run.first(Kind.SEND, lambda send: send.code)
    cut_off = run.first(Kind.SEND, is_cut_by_the_kill)
    too_late = run.first(Kind.RECEIVE, lambda one: one.called_at > one.owner.close_ended_at)
    closed = run.first(Kind.RECEIVE, lambda one: one.code == Code.closed and one.channel == 0)
    drain = run.first(Kind.DRAIN, lambda one: one.index > 500)
    barrier = run.first(Kind.BARRIER, succeeded_with_others)
    total = run.first(Kind.ALLREDUCE, succeeded_with_others)
    return [
        ("no completion", "exactly one completion", put(failed, completions=0)),
        ("an error after 10 s", "an error within", put(cut_off, queued_at=run.replaced_at)),
        (
            "cancelled with no cancel",
            "cancelled only",
            put(too_late, code=Code.cancelled, channel=77),
        ),
        ("revoked with no revoke", "revoked only", put(closed, code=Code.revoked)),
        ("another code after close", "a post after close", put(too_late, code=Code.revoked)),
        ("a drain too early", "drain completes", put(drain, queue_place=1)),
        (
            "a barrier too early",
            "success only once",
            put(barrier, queued_at=barrier.called_at - SECOND),
        ),
        ("a sum that differs", "the result is right", put(total, payload_id=total.payload_id ^ 1)),
        (
            "a subscription ended by a loss",
            "a handler ends only",
            put(run.first(Kind.SUBSCRIPTION), code=Code.peer_lost),
        ),
        (
            "a subscription over its limit",
            "a subscription keeps",
            put(run.first(Kind.MESSAGE), flaws=OVER_LIMIT),
        ),
    ]


def plants_in_cancels(run: Records) -> list[Plant]:
    by_tag = collections.defaultdict(list)
    for number in run.spared:
        for one in run.lists[number]:
            if one.kind == Kind.CANCEL:
                by_tag[number, one.channel, one.tag].append(one)
    taken_along = next(
        later
        for (number, channel, tag), (cancel, *more) in by_tag.items()
        for target, *rest in [run.lists[number][cancel.refers_to : cancel.index]]
        if target.kind == Kind.RECEIVE
        and target.code == Code.cancelled
        and all(other.called_at > target.queued_at for other in more)
        for later in rest
        if (later.kind, later.channel, later.tag) == (Kind.RECEIVE, channel, tag)
        and (later.ranks, later.detail) == (target.ranks, target.detail)
    )
    return [("a receive that a cancel spared", "a cancel that wins", put(taken_along, code=0))]


def plants_in_processes(run: Records) -> list[Plant]:
    heir = [header for header in run.headers.values() if header.rank == run.dead.rank][-1]
    healthy, other = run.headers[run.spared[0]], run.headers[run.spared[-1]]
    loss = run.first(Kind.EVENT, lambda event: event.event == 0)
    return [
        (
            "a receive from an old process",
            "nothing from an old",
            put(heir, joined_at=run.dead.joined_at),
        ),
        ("a replacement that gave up", "a replacement joins", put(heir, joined_at=0)),
        ("a generation used twice", "the generation rises", put(heir, generation=0)),
        ("a healthy peer lost", "no healthy peer", put(loss, peer=other.rank)),
        ("the early budget exceeded", "early bytes", put(healthy, early_peak=1 << 40)),
        (
            "a slow close",
            "close returns within",
            put(healthy, close_ended_at=healthy.close_began_at + 8 * SECOND),
        ),
    ]


def apply(edits: list[Edit]) -> list[Edit]:
    """Returns the edits that undo these."""
    undo = [Edit(target, field, getattr(target, field)) for target, field, _ in edits]
    for edit in edits:
        setattr(*edit)
    return undo


@scenario(limit=300)
def the_checker_catches_planted_records() -> str:
    """One wrong record at a time is planted in a run that passes. The checker names its rule."""
    plan = Plan(
        seed=5, seconds=12, profile="all", ranks=4, default_options=True, faults="long kill"
    )
    plan.load |= LOAD
    job = record_a_run(plan)
    breaches, _ = job.check()
    need(not breaches, f"the run itself fails: {breaches[:1]}")
    run = Records(job)
    kinds = plants_in_messages, plants_in_outcomes, plants_in_cancels, plants_in_processes
    plants = [plant for kind in kinds for plant in kind(run)]
    caught = 0
    for what, rule, edits in plants:
        undo = apply(edits)
        breaches, _ = job.check()
        caught += expect(any(breach.startswith(rule) for breach in breaches), f"it missed {what}")
        apply(undo)
    return f"{caught} of {len(plants)} planted records caught"


@scenario()
def the_checker_catches_damaged_buffers() -> str:
    """The client damages buffers as a faulty library would. The checker names all three rules."""
    plan = Plan(seed=5, seconds=3, profile="calm", ranks=4, default_options=True)
    plan.load |= LOAD | {"SABOTAGE": 1}
    breaches, report = record_a_run(plan).check()
    for rule in "the bytes are right", "no buffer is touched", "nothing is written":
        expect(any(breach.startswith(rule) for breach in breaches), f"it missed '{rule}'")
    return report[-1]
