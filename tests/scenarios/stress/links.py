"""Links die, wholly or in part."""

import re
from pathlib import Path
from time import sleep

from scenarios.harness.catalogue import scenario
from scenarios.harness.job import PORT
from scenarios.harness.network import Router, address, between, nft
from scenarios.harness.system import KIB, MIB, now, shell, until
from scenarios.harness.verdict import expect, need, verdict
from scenarios.stress.job import (
    RECORD,
    StressJob,
    expect_drained,
    expect_spared,
    have_ended,
    slowest_error,
)
from scenarios.stress.rank import ENDLESS


@scenario()
def a_stranger_is_cut_off(idle_seconds: float = 20) -> str:
    """Among 512 ranks, receives from hosts that were never called fail in time when those go."""
    router = Router(512)
    job = StressJob(512, router).start_all()
    for rank in job:
        if rank.rank % 8 < 2:
            rank.receive(300 + rank.rank % 8, 5, RECORD)
    watcher = job[7]
    watcher.receive(200, 5, RECORD)
    watcher.receive(400, 5, RECORD)
    sleep(2)
    fault = router.cut([200])
    until(lambda: watcher.failed, 20)
    fresh = slowest_error([watcher], [200], fault)

    sleep(idle_seconds)
    fault = router.cut([300])
    until(lambda: have_ended(job, 300), 20, 0.05)
    idle = slowest_error(job, [300], fault)

    router.cut([333])
    sleep(15)
    watcher.receive(333, 5, RECORD)
    watcher.sync()
    until(lambda: watcher.failed > 1, 20)
    late = slowest_error([watcher], [333], 0)
    with_healthy = [one for rank in job for one in rank.operations() if one.peer in (301, 400)]
    expect(not any(one.completions for one in with_healthy), "a healthy, silent rank was lost")
    return job.end(
        f"errors after {fresh:.2f} s, {idle:.2f} s (idle) and {late:.2f} s (posted late)"
    )


@scenario("64_ranks")
@scenario("64_ranks_any_source", any_source=True)
@scenario("256_ranks", cores=8, size=256)
@scenario("256_ranks_any_source", cores=8, size=256, any_source=True)
@scenario("64_ranks_no_relays", relays=False)
@scenario("256_ranks_any_source_no_relays", cores=8, size=256, any_source=True, relays=False)
def quiet_links_are_cut(size: int = 64, any_source: bool = False, relays: bool = True) -> str:
    """Seven ranks each lose their link to one distant rank, which sends to them 11 s later."""
    router = Router(size)
    if not relays:
        # A packet that holds one greeting, whose purpose is `relay`.
        router.filter("meta l4proto tcp ip length 212 @th,1120,8 8 reject with tcp reset")
    job = StressJob(size, router, LANDFALL_MAX_SOCKETS=512 if relays else 32).start_all()
    peers = {rank: (rank + size // 8 * rank + size // 16 + 4) % size for rank in range(7)}
    peers = {rank: peer for rank, peer in peers.items() if peer > 7}
    for rank, peer in peers.items():
        job[rank].receive(peer, 1, RECORD)
        if any_source:
            job[rank].receive("any", 2, RECORD)
    sleep(6)
    for rank, peer in peers.items():
        router.cut([rank], [peer])
    sleep(11)
    expect(not job.failures(), "a link that carried nothing failed an operation")
    fault = now()
    for rank, peer in peers.items():
        job[peer].send(rank, 1, RECORD)
    until(lambda: all(have_ended([job[rank]], peer) for rank, peer in peers.items()), 120)
    times = [slowest_error([job[rank]], [peer], fault) for rank, peer in peers.items()]
    expect(all(job[rank].succeeded == relays for rank in peers), "a receive had the wrong outcome")
    return job.end(f"outcomes after {min(times):.1f} to {max(times):.1f} s")


@scenario()
def a_link_is_cut_one_way() -> str:
    """A busy server stops hearing one client. The others keep their rate, and nothing repeats."""
    router = Router(8)
    job = StressJob(8, router, LARGEST=32 * MIB).start_all()
    server, client = job[0], job[1]
    router.shape(0, "4gbit")
    for rank in range(1, 8):
        job.stream(0, rank, [32 * MIB, 8 * MIB], tag=1)
        job.stream(0, rank, [100 * KIB], tag=2)
        job.stream(rank, 0, [RECORD], tag=3)

    def gbit_to_the_others(seconds: float) -> float:
        before = sum(map(router.bytes_to, range(2, 8)))
        sleep(seconds)
        return (sum(map(router.bytes_to, range(2, 8))) - before) * 8 / seconds / 1e9

    sleep(1)
    usual = gbit_to_the_others(4)
    router.cut([1], range(2, 8))  # So that it has no detour.
    fault = router.cut([1], [0], both_ways=False)
    during = gbit_to_the_others(6)
    sleep(4.5)
    slowest = max(slowest_error([server], [1], fault), slowest_error([client], [0], fault))
    expect(during > 0.8 * usual, "the other clients were slowed")
    expect_spared(job.others(1))

    router.heal()
    job.readmit(1, [server])
    sleep(2)
    before = client.succeeded
    client.receive(0, 2, 100 * KIB, 4)
    server.receive(1, 3, RECORD, 4)
    sleep(2)
    expect(client.succeeded == before, "something was replayed")
    server.send(1, 2, 100 * KIB, 4)
    client.send(0, 3, RECORD, 4)
    expect(until(lambda: client.succeeded == before + 8, 5), "new messages did not arrive")
    return job.end(f"slowest error {slowest:.2f} s, others {usual:.2f} then {during:.2f} Gbit/s")


@scenario()
def a_link_flaps(up_seconds: float = 0.6) -> str:
    """A busy host is cut off five times for 4.5 s, with only a moment between. Nobody is lost."""
    router = Router(12)
    job = StressJob(12, router).start_all()
    job.mesh(gap_ms=100)
    sleep(2)
    for _ in range(5):
        router.cut([0])
        sleep(4.5)
        router.heal()
        sleep(up_seconds)
    sleep(5)
    expect_spared(job)
    return job.end("nobody was lost")


@scenario(cores=8)
def a_rack_is_cut_off() -> str:
    """16 of 64 hosts are cut off, with 50,000 operations pending at each rank."""
    router = Router(64)
    job = StressJob(64, router, RECORDS=1 << 16).start_all()
    rack, rest = range(16, 32), [*range(16), *range(32, 64)]
    for rank in job:
        for peer in job.others(rank.rank):
            rank.receive(peer.rank, 1000, RECORD, 397, step=1)
            rank.send(peer.rank, 5000, [RECORD, 200_001], 397, step=1)
    job.sync()
    sleep(3)
    for source, to in zip(rest, rest[7:] + rest[:7], strict=True):
        job[to].receive(source, 1, 200_001, 1500, window=4)
        job[source].send(to, 1, [RECORD, 200_001], 1500, window=4, gap_ms=10)
    sleep(1)
    fault = router.cut(rack)
    sleep(11)
    survivors, lost = job.others(*rack), job.others(*rest)
    slowest = max(slowest_error(survivors, rack, fault), slowest_error(lost, rest, fault))
    goes_on = until(lambda: all(rank.succeeded == 3000 for rank in survivors), 30)
    expect(goes_on, "traffic among the rest stopped")
    expect_spared(survivors)
    expect_spared(lost)
    sleep(0.5)

    leavers, senders = survivors[::2], survivors[1::2]
    for leaver, sender in zip(leavers, senders, strict=True):
        leaver.tell("exit_after_receives 50")
        leaver.receive(sender.rank, 2, 200_001, 50)
        sender.send(leaver.rank, 2, [200_001, RECORD], 50)
    until(lambda: not any(leaver.alive for leaver in leavers), 20, 0.05)
    last = sum(
        one.tag == 2 and one.succeeded for rank in senders for one in rank.operations(50_000)
    )
    expect(last == 1200, f"only {last} of 1,200 sends to ranks that then left succeeded")
    return job.end(f"slowest error {slowest:.2f} s")


@scenario("detour", has_detour=True)
@scenario("no_detour", has_detour=False)
def only_small_packets_pass(has_detour: bool, senders: int = 15) -> str:
    """Large packets from 15 senders of tiles are dropped. They go round, or fail in time."""
    router = Router(senders + 2)
    job = StressJob(senders + 2, router, LARGEST=4 * MIB).start_all()
    peers, healthy = range(1, senders + 1), senders + 1
    job.add_bystander(healthy, 4 * MIB)
    for peer in peers:
        job.stream(peer, 0, [4 * MIB], gap_ms=20)
    sleep(2)
    behind_the_fault = [0] if has_detour else [0, healthy]
    fault = router.filter(f"{between(peers, behind_the_fault)[0]} meta length > 1000 drop")
    if has_detour:
        sleep(11)
        before = [job[peer].succeeded for peer in peers]
        sleep(2)
        moved = [job[peer].succeeded - count for peer, count in zip(peers, before, strict=True)]
        expect(all(moved) and not job.failures(), "a sender is stuck, or has failed")
        return job.end(f"each sender moved {min(moved)} tiles or more in 2 s")
    until(lambda: have_ended([job[0]], *peers), 120, 0.05)
    sleep(1)
    slowest = max(
        slowest_error([job[0]], peers, fault), slowest_error(job.others(0, healthy), [0], fault)
    )
    expect_spared([job[0], job[healthy]])
    return job.end(f"slowest error {slowest:.1f} s, {job.bystander_figure(healthy)}")


@scenario("call_back", blocked=(1,))
@scenario("no_call_back", blocked=(0, 1))
def a_senders_port_is_blocked(blocked: tuple[int, ...], size: int = 8_000_000) -> str:
    """Three tiles leave spare connections. Then all that goes to the sender's port is dropped."""
    router = Router(2)
    job = StressJob(2, router, LARGEST=16 * MIB).start_all()
    job[0].receive(1, 1, size, 3, window=1)
    job[1].send(0, 1, size, 3, window=1)
    need(until(lambda: job[1].succeeded == 3, 5), "the job does not work")
    addresses = ", ".join(map(address, blocked))
    fault = router.filter(f"ip daddr {{ {addresses} }} tcp dport {PORT} drop")
    job[0].receive(1, 2, size)
    job[1].send(0, 2, size)
    job.sync()
    until(lambda: not any(rank.pending for rank in job), 60)
    expect(bool(job.failures()) == (0 in blocked), "the tile had the wrong outcome")
    return job.end(f"outcome after {slowest_error(job, [0, 1], fault):.1f} s")


class SelfConnectingJob(StressJob):
    """Rank 1 listens among the ephemeral ports, so a call to it may connect to itself."""

    def __init__(self, **env: object) -> None:
        super().__init__(2, **env)
        self.env["LANDFALL_HOSTS"] = self.hosts_file({1: "127.0.0.1:40000"})
        nft(
            "add table ip calls",
            "add chain ip calls own { type filter hook output priority 0; }",
            "add rule ip calls own tcp sport 40000 tcp dport 40000 tcp flags == syn counter",
        )

    @staticmethod
    def leave_ephemeral_ports(count: int) -> None:
        Path("/proc/sys/net/ipv4/ip_local_port_range").write_text(f"40000 {40000 + count - 1}")

    def end(self, figure: str) -> str:
        count = re.findall(r"packets (\d+)", shell("nft list table ip calls"))[0]
        return super().end(f"{count} calls met themselves, {figure}")


@scenario()
def calls_connect_to_themselves_at_the_start() -> str:
    """Rank 0 calls an absent rank's port for 8 s, at times from that very port."""
    job = SelfConnectingJob()
    job.leave_ephemeral_ports(8)
    job.start(0, LANDFALL_JOIN_TIMEOUT=25, READMIT=1)
    sleep(8)
    job.start(1, LANDFALL_JOIN_TIMEOUT=15)
    if not all(rank.join() for rank in job):
        return verdict(False, f"the job did not start: {[rank.last_words for rank in job]}")
    job[0].send(1, 1, RECORD)
    job[1].receive(0, 1, RECORD)
    expect(expect_drained(job, 15) and not job.failures(), "nothing was delivered")
    return job.end("the job started")


@scenario()
def calls_connect_to_themselves_at_a_restart() -> str:
    """Rank 0 calls a dead rank's port, at times from that very port, before six restarts."""
    job = SelfConnectingJob(READMIT=1)
    job.start(1)
    sleep(0.3)
    job.start(0)
    job.await_joins()
    job.stream(0, 1, [RECORD])
    sleep(1)
    job.leave_ephemeral_ports(16)
    slowest = 0.0
    for _ in range(6):
        fault = job[1].kill()
        until(lambda: not job[0].pending, 12)
        slowest = max(slowest, slowest_error([job[0]], [1], fault))
        job[0].tell("readmit 1")
        sleep(3)
        job.start(1, LANDFALL_JOIN_TIMEOUT=15)
        job.await_joins()
        job[1].receive(0, 1, RECORD, ENDLESS, window=4)
        expect(until(lambda: job[1].succeeded > 50, 12), "nothing reaches the replacement")
    return job.end(f"slowest error {slowest:.2f} s")
