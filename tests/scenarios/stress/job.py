"""A job of stress clients, with its usual kinds of traffic and expectation."""

from collections.abc import Iterable, Sequence
from time import sleep

from scenarios.harness.codes import Code
from scenarios.harness.job import Job
from scenarios.harness.network import Network
from scenarios.harness.system import KIB, MIB, until
from scenarios.harness.verdict import expect
from scenarios.stress.checker import Checker
from scenarios.stress.rank import ENDLESS, SEND, Rank

RECORD = 4 * KIB
TILE = 256 * MIB
MIX = (RECORD, 100_003, 4099, MIB + 1, 20_001)
BYSTANDER_TAG = 10**9


class StressJob(Job[Rank]):
    def __init__(self, size: int, network: Network | None = None, /, **env: object) -> None:
        smaller = {"RECORDS": 1 << 14, "LARGEST": 256 * KIB} if size > 16 else {}
        super().__init__(Rank, size, network, **{**smaller, **env})
        self.by_hosts()

    def await_joins(self, seconds: float = 100) -> None:
        super().await_joins(seconds)

    def sync(self) -> None:
        for rank in self:
            rank.sync()

    def stream(
        self,
        source: int,
        to: int,
        sizes: Sequence[int],
        tag: int = 1,
        window: int = 4,
        gap_ms: float = 2,
    ) -> None:
        self[to].receive(source, tag, max(sizes), ENDLESS, window=window)
        self[source].send(to, tag, sizes, ENDLESS, window=window, gap_ms=gap_ms)

    def mesh(self, sizes: Sequence[int] = MIX, gap_ms: float = 10) -> None:
        for source in self:
            for to in self.others(source.rank):
                self.stream(source.rank, to.rank, sizes, gap_ms=gap_ms)

    def rejoin_mesh(
        self, rank: int, sizes: Sequence[int] = MIX, room: int = MIB + 1, gap_ms: float = 10
    ) -> None:
        """Starts a replacement's ends of the streams. The others resume when they readmit it."""
        for peer in self.others(rank):
            self[rank].send(peer.rank, 1, sizes, ENDLESS, window=4, gap_ms=gap_ms)
            self[rank].receive(peer.rank, 1, room, ENDLESS, window=4)

    def readmit(self, rank: int, peers: Iterable[Rank]) -> None:
        for peer in peers:
            peer.tell(f"readmit {rank}")
            self[rank].tell(f"readmit {peer.rank}")

    def add_bystander(self, rank: int, size: int = RECORD) -> None:
        """It sends to rank 0 every 20 ms, to show what the rest of the scenario costs others."""
        self.stream(rank, 0, [size], BYSTANDER_TAG, window=1, gap_ms=20)

    def bystander_figure(self, rank: int) -> str:
        sends = [
            one for one in self[rank].operations() if (one.tag, one.kind) == (BYSTANDER_TAG, SEND)
        ]
        longest = max(one.done_at - one.posted_at for one in sends if one.completions)
        return f"a bystander waited {longest:.1f} s"

    def failures(self) -> int:
        return sum(rank.failed for rank in self.incarnations)

    def first_error(self) -> str:
        return next((line.text for rank in self.incarnations for line in rank.log("error")), "")

    def expect_no_loss(self, but_of: Sequence[int] = ()) -> None:
        events = [(rank.rank, line) for rank in self for line in rank.log("event lost")]
        lost = [(rank, line) for rank, line in events if int(line.words[2]) not in but_of]
        expect(not lost, f"{len(lost)} losses of healthy peers: {lost[:2]}")

    def end_healthy(self, figure: str) -> str:
        lost = sum(one.code == Code.peer_lost for rank in self for one in rank.operations())
        expect(not lost, f"{lost} peer_lost errors among healthy ranks: {self.first_error()}")
        return self.end(figure)

    def end(self, figure: str) -> str:
        """Closes every rank, checks the whole record, and adds its size to the figure."""
        members = [rank for rank in self.incarnations if not rank.killed_at and rank.joined_at]
        for rank in members:
            rank.tell("close")
        until(lambda: not any(rank.alive for rank in members), 40)
        for rank in members:
            expect(
                rank.status == 0, f"rank {rank.rank} ended with {rank.status}: {rank.last_words}"
            )
        for rank in self.incarnations:
            if rank.alive:
                rank.kill()
        return f"{Checker(self.incarnations).check()} operations, {figure}"


def slowest_error(ranks: Iterable[Rank], peers: Iterable[int], fault: float) -> float:
    """Expects whatever names these peers to have ended within 10 s of the fault or of its post."""
    peers = set(peers)
    waits = [rank.longest_wait(peers, fault) for rank in ranks]
    longest, pending = max([0, *(wait for wait, _ in waits)]), sum(count for _, count in waits)
    expect(
        longest <= 10 and not pending, f"an error took {longest:.1f} s, and {pending} are pending"
    )
    return longest


def expect_spared(ranks: Iterable[Rank]) -> None:
    """Nothing between two of these ranks has failed."""
    ranks = list(ranks)
    numbers = {rank.rank for rank in ranks}
    failed = [
        one for rank in ranks for one in rank.operations() if one.code and one.peer in numbers
    ]
    expect(not failed, f"{len(failed)} operations between healthy ranks failed")


def have_ended(ranks: Iterable[Rank], *peers: int) -> bool:
    """Whether every operation with these peers has completed."""
    return all(one.completions for rank in ranks for one in rank.operations() if one.peer in peers)


def expect_drained(ranks: Iterable[Rank], seconds: float) -> bool:
    ranks = list(ranks)

    def is_idle() -> bool:
        return all(rank.has_obeyed and rank.posted == rank.checked for rank in ranks)

    def stays_idle() -> bool:
        sleep(0.1)
        return is_idle()

    is_drained = until(lambda: is_idle() and stays_idle(), seconds, 0.05)
    return expect(is_drained, f"{sum(rank.pending for rank in ranks)} operations hang")
