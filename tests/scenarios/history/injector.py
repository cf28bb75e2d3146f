"""Injects random faults into a running job, and records each for the checker."""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from threading import Lock
from time import sleep

from scenarios.harness.network import address, between
from scenarios.harness.system import now, shell
from scenarios.harness.verdict import note
from scenarios.history.plan import PROFILES
from scenarios.history.recorded_job import Client, RecordedJob


@dataclass
class Fault:
    victim: Client
    peers: list[int]  # Those whose links to the victim it hits.
    began: float
    seconds: float

    @property
    def sides(self) -> tuple[list[int], list[int]]:
        return [self.victim.rank], self.peers


class Injector:
    def __init__(self, job: RecordedJob) -> None:
        self.job, self.plan, self.router, self.dice = job, job.plan, job.router, job.plan.dice
        self.scale = job.plan.timeout_ms / 6000
        self.ends_at = now() + job.plan.seconds

    def run(self) -> None:
        if self.plan.profile == "overlap":
            self._run_three_at_a_time()
        calm = {
            "hiccups": (2.5 * self.scale, 4 * self.scale),
            "noise": (1.5, 2.5),
            "all": (1.5, 2.5),
        }
        while now() < self.ends_at and all(client.alive for client in self.job):
            self.job.run_for(self.dice.uniform(*calm.get(self.plan.profile, (0.3, 2.5))))
            if self.plan.kinds and now() < self.ends_at:
                kind = self.dice.choice(self.plan.kinds)
                spares_last = kind in ("evict", "kill_two", "twins", "kill_many")
                rank = self.dice.randrange(self.job.size - spares_last)
                # With no keeper, a tie goes to rank 0, so of two only rank 1 can be replaced alive.
                if self.job.size == 2 and kind in ("evict", "twins"):
                    rank = 1
                self._inject(kind, rank)

    def _run_three_at_a_time(self) -> None:
        locks = [Lock() for _ in self.job]

        def inject_in_turn() -> None:
            while now() < self.ends_at:
                self.job.run_for(self.dice.uniform(0, 2))
                kind = self.dice.choice(self.plan.kinds)
                spares_last = kind in ("evict", "kill", "close")
                rank = self.dice.randrange(self.job.size - spares_last)
                if self.job[rank].alive and locks[rank].acquire(blocking=False):
                    self._inject(kind, rank)
                    locks[rank].release()

        self.job.record_fault("overlap", now())
        with ThreadPoolExecutor() as pool:
            threads = [pool.submit(inject_in_turn) for _ in range(3)]
            self.job.run_for(self.plan.seconds + 100, lambda: all(one.done() for one in threads))
        for thread in threads:
            thread.result()

    def _inject(self, kind: str, rank: int) -> None:
        others = [client.rank for client in self.job.others(rank)]
        peers = others if self._toss() else [self.dice.choice(others)]
        length, _, method = kind.rpartition(" ")
        if length:
            seconds = self.dice.uniform(*{"long": (10.5, 13), "middling": (5, 9)}[length])
        else:
            seconds = self.dice.choice([0.05, 0.3, 1, 2, 3.5, 4.3])
        note(f"{now():.3f} {kind}: rank {rank}, peers {peers}, {seconds * self.scale:.2f} s")
        getattr(self, method)(Fault(self.job[rank], peers, now(), seconds * self.scale))

    def _toss(self, chance: float = 0.5) -> bool:
        return self.dice.random() < chance

    # Faults of the network.

    def _filter_for(self, seconds: float, rules: list[str], kind: str, fault: Fault) -> None:
        self.router.filter(*rules)
        self.job.run_for(seconds)
        self.router.heal()
        self.job.record_fault(kind, fault.began, sides=fault.sides)

    def cut(self, fault: Fault, both_ways: bool = True) -> None:
        one, other = fault.sides[::-1] if self._toss() else fault.sides
        began = self.router.cut(one, other, both_ways)
        self.job.run_for(fault.seconds)
        self.job.record_fault("cut", began, sides=(one, other))
        self.router.heal()

    def one_way_cut(self, fault: Fault) -> None:
        self.cut(fault, both_ways=False)

    def reset(self, fault: Fault) -> None:
        rules = [
            f"{match} ip protocol tcp numgen random mod {self.dice.choice([20, 200, 2000])} == 0 "
            "reject with tcp reset"
            for match in between(*fault.sides)
        ]
        self._filter_for(min(fault.seconds, 2), rules, "reset", fault)

    def corrupt(self, fault: Fault) -> None:
        """Damages only payloads, since a damaged TCP option cripples the connection itself."""
        rules = [
            f"{match} tcp doff 8 meta length > {offset + 21} "
            f"numgen random mod {self.dice.choice([10, 100, 1000])} == 0 "
            f"@th,{8 * offset},8 set {self.dice.randrange(256)}"
            for offset in (self.dice.randrange(32, 80), self.dice.randrange(80, 1400))
            for match in between(*fault.sides)
        ]
        self._filter_for(min(fault.seconds, 2), rules, "corrupt", fault)

    def slow(self, fault: Fault) -> None:
        rank, mbit = fault.victim.rank, self.dice.choice([100, 500])
        self.router.limit_rate(rank, f"rate {mbit}mbit burst 256kb latency 20ms")
        self.job.run_for(fault.seconds)
        shell(f"tc qdisc del dev v{rank} root")
        others = [client.rank for client in self.job.others(rank)]
        self.job.record_fault("slow", fault.began, sides=([rank], others))

    def _hit_a_connection(self, fault: Fault, action: str, seconds: float, kind: str) -> None:
        with self.router.inside(fault.victim.rank):
            table = Path("/proc/thread-self/net/tcp").read_text()
        established = [row for row in map(str.split, table.splitlines()) if row[3] == "01"]
        if not established:
            return
        _, local, remote, *_ = self.dice.choice(established)
        fault.peers = [int(remote[:2], 16) - 1]  # The address's last byte comes first.
        here = address(fault.victim.rank), int(local[-4:], 16)
        there = address(fault.peers[0]), int(remote[-4:], 16)
        rules = [
            f"ip saddr {source} ip daddr {target} tcp sport {sport} tcp dport {dport} {action}"
            for (source, sport), (target, dport) in ((here, there), (there, here))
        ]
        self._filter_for(seconds, rules, kind, fault)

    def reset_connection(self, fault: Fault) -> None:
        self._hit_a_connection(fault, "reject with tcp reset", 0.3, "reset")

    def drop_connection(self, fault: Fault) -> None:
        self._hit_a_connection(fault, "drop", 13 * self.scale, "drop_connection")

    def drop_dials(self, fault: Fault) -> None:
        matches = between(*fault.sides, self._toss())
        rules = [f"{match} tcp flags & (syn|ack) == syn drop" for match in matches]
        self._filter_for(self.dice.choice([3, 13]) * self.scale, rules, "drop_dials", fault)

    def drop_large_packets(self, fault: Fault) -> None:
        matches = between(*fault.sides, self._toss())
        rules = [f"{match} meta length > 1000 drop" for match in matches]
        self._filter_for(13 * self.scale, rules, "drop_large_packets", fault)

    # Faults of processes.

    def pause(self, fault: Fault) -> None:
        fault.victim.pause()
        self.job.run_for(fault.seconds)
        fault.victim.resume()
        self.job.record_fault("pause", fault.began, fault.victim)

    def pause_all(self, fault: Fault) -> None:
        with contextlib.ExitStack() as afterwards:
            for client in self.job:
                client.pause()
                afterwards.callback(client.resume)
            sleep(self.dice.choice([1, 4, 9]))
        self.job.record_fault("pause_all", fault.began)

    def _await_joins(self, *clients: Client) -> None:
        self.job.run_for(45, lambda: not any(client.is_joining for client in clients))

    def _restart(self, *ranks: int) -> None:
        """Starts replacements for all before it waits, since each one's `join` needs the others.

        Some are themselves killed while they join, or just after.
        """
        early_deaths = []
        for rank in ranks:
            self.job.start_client(rank)
            while self._toss(0.2) and "kill" in PROFILES[self.plan.profile]:
                self.job.run_for(self.dice.random() * 0.02)
                early_deaths.append((now(), self.job[rank]))
                self.job[rank].kill()
                self.job.start_client(rank)
        self._await_joins(*(self.job[rank] for rank in ranks))
        for began, client in early_deaths:
            self.job.record_fault("kill", began, client)

    @staticmethod
    def _kill_together(victims: list[Client]) -> None:
        """The record gives them all one time of death."""
        for victim in victims:
            victim.begin_to_kill()
        for victim in victims:
            victim.kill()

    def _kill_and_restart(self, fault: Fault, victims: list[Client]) -> None:
        self._kill_together(victims)
        self.job.run_for(fault.seconds if fault.seconds > 5 * self.scale else fault.seconds / 4)
        self._restart(*(victim.rank for victim in victims))
        for victim in victims:
            self.job.record_fault("kill", fault.began, victim)

    def kill(self, fault: Fault) -> None:
        self._kill_and_restart(fault, [fault.victim])

    def kill_two(self, fault: Fault) -> None:
        second = self.job.others(fault.victim.rank)[:1] if self.job.size > 2 else []
        self._kill_and_restart(fault, [fault.victim, *second])

    def kill_many(self, fault: Fault) -> None:
        """Most ranks, or all but the last, are replaced at the same moment."""
        candidates = self.job.others(self.job.size - 1)
        victims = [client for client in candidates if client is fault.victim or self._toss(0.7)]
        self._kill_together(victims)
        self.job.run_for(fault.seconds / 8)
        self._await_joins(*(self.job.start_client(victim.rank) for victim in victims))
        for victim in victims:
            self.job.record_fault("kill", fault.began, victim)

    def twins(self, fault: Fault) -> None:
        """Two processes claim the rank at once."""
        rank = fault.victim.rank
        fault.victim.kill()
        self.job.run_for(fault.seconds / 8)
        twins = self.job.start_client(rank), self.job.start_client(rank)
        self._await_joins(*twins)
        self.job.record_fault("kill", fault.began, fault.victim)
        loser, self.job.current[rank] = sorted(twins, key=lambda twin: twin.header.generation)
        if loser.joined_at or "given to a newer process" not in loser.last_words:
            self._await_eviction(fault, loser)
            return
        # It has lost the rank while it was still joining, and is judged as one that died there.
        loser.killed_at = now()
        self.job.record_fault("kill", fault.began, loser)

    def close(self, fault: Fault) -> None:
        fault.victim.header.must_close = 1
        self.job.run_for(20, lambda: fault.victim.header.close_ended_at)
        self.job.run_for(fault.seconds / 4)
        self._restart(fault.victim.rank)
        # Where closing is the only event, it must excuse nothing.
        if self.plan.profile != "closes":
            self.job.record_fault("close", fault.began, fault.victim)

    def evict(self, fault: Fault) -> None:
        """The rank is replaced while its old process lives, whether stopped or running."""
        stops = self._toss(0.7)
        if stops:
            fault.victim.pause()
            self.job.run_for(fault.seconds / 2)
        self._restart(fault.victim.rank)
        self.job.run_for(self.dice.random())
        if stops:
            is_short = fault.victim.resume() - fault.began < 4.9 * self.scale
            self.job.record_fault("pause" if is_short else "sleep", fault.began, fault.victim)
        self._await_eviction(fault, fault.victim)

    def _await_eviction(self, fault: Fault, old: Client) -> None:
        self.job.record_fault("evict", fault.began, old)
        self.job.run_for(12, lambda: not old.alive)
