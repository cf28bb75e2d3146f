"""Checks delivery, order and fencing on the whole record of a job."""

import collections

from scenarios.harness.codes import Code, Delivery
from scenarios.harness.verdict import expect
from scenarios.stress.rank import RECEIVE, SEND, WRONG_BYTES, Operation, Rank


def breach(what: str, rank: Rank, *operations: Operation) -> None:
    expect(False, f"rank {rank.rank}: {what}: {operations}")


class Checker:
    def __init__(self, incarnations: list[Rank]) -> None:
        self.ranks = {rank.id: rank for rank in incarnations}
        self.operations = {rank.id: rank.operations() for rank in incarnations}
        self.received_at: dict[tuple[int, int], float] = {}  # By incarnation and index of the send.
        # An empty message cannot name its send, so these are counted for each pair and tag.
        self.empty_receives: collections.Counter[tuple[int, int, int]] = collections.Counter()
        joins = [(rank, rank.joined_at) for rank in incarnations]
        self.fenced_at = {
            old.id: min(
                (at for new, at in joins if at and new.rank == old.rank and new.id > old.id),
                default=float("inf"),
            )
            for old in incarnations
        }

    def check(self) -> int:
        """Returns the number of operations."""
        for rank in self.ranks.values():
            self._check_completions(rank)
        for rank in self.ranks.values():
            self._check_sends(rank)
        return sum(map(len, self.operations.values()))

    def _check_completions(self, rank: Rank) -> None:
        newest_send: dict[tuple[int, int], tuple[int, int]] = {}
        for one in sorted(self.operations[rank.id], key=lambda one: one.order):
            if one.completions != 1 and (one.completions or not rank.killed_at):
                breach("not exactly one completion", rank, one)
            if one.was_touched_later:
                breach("a buffer was touched after its completion", rank, one)
            if one.kind != RECEIVE or not one.succeeded:
                continue
            if one.size == 0:
                self.empty_receives[one.peer_got, rank.rank, one.tag] += 1
            elif one.check == WRONG_BYTES or one.send_index >= len(
                self.operations.get(one.sender, ())
            ):
                breach("wrong bytes", rank, one)
            else:
                self._check_pair(rank, one)
                if newest_send.get((one.peer_got, one.tag), (0, 0)) > (one.sender, one.send_index):
                    breach("a receive is out of order, or back at an old incarnation", rank, one)
                newest_send[one.peer_got, one.tag] = one.sender, one.send_index

    def _check_pair(self, rank: Rank, receive: Operation) -> None:
        source = self.ranks[receive.sender].rank
        send = self.operations[receive.sender][receive.send_index]
        if (receive.sender, receive.send_index) in self.received_at:
            breach("delivered twice", rank, send)
        self.received_at[receive.sender, receive.send_index] = receive.done_at
        sent = send.kind, source, send.peer, send.tag, send.size
        received = SEND, receive.peer_got, rank.rank, receive.tag, receive.size
        if sent != received or receive.peer not in (-1, source):
            breach("a wrong match", rank, send, receive)
        if send.code and send.delivery == Delivery.not_delivered:
            breach("delivered, yet not_delivered", rank, send)
        if receive.done_at > self.fenced_at[receive.sender]:
            breach("received from an old incarnation after its successor joined", rank, receive)

    def _check_sends(self, rank: Rank) -> None:
        last_order: dict[tuple[int, int], int] = {}
        streams_with_a_gap = set()
        for index, send in enumerate(self.operations[rank.id]):
            if send.kind != SEND:
                continue
            stream, received_at = (send.peer, send.tag), self.received_at.get((rank.id, index))
            if send.succeeded and send.size == 0:
                self.empty_receives[rank.rank, send.peer, send.tag] -= 1
                if self.empty_receives[rank.rank, send.peer, send.tag] < 0:
                    breach("a false success", rank, send)
            elif send.succeeded and (received_at is None or received_at > send.done_at + 1e-6):
                breach(f"a false or early success, received at {received_at}", rank, send)
            if send.completions and send.code != Code.cancelled:
                if last_order.get(stream, 0) > send.order:
                    breach("a send is out of order", rank, send)
                last_order[stream] = send.order
            if received_at and stream in streams_with_a_gap:
                breach("delivered across a gap that nobody was told of", rank, send)
            if send.size and not received_at and not send.code:
                streams_with_a_gap.add(stream)
