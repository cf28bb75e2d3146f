"""A job of history_client, with the list of faults that history_check reads."""

import ctypes
import os
import subprocess
import threading
from collections.abc import Callable, Iterable
from time import monotonic_ns, sleep

from scenarios.harness.job import Job
from scenarios.harness.network import Router
from scenarios.harness.process import Process
from scenarios.harness.system import map_new_file, now
from scenarios.harness.verdict import expect, note
from scenarios.history.plan import Plan
from scenarios.history.records import Control, Header, Record


class Client(Process):
    def prepare(self) -> list[str]:
        self.header = Header.from_buffer(map_new_file(self.file("records"), ctypes.sizeof(Header)))
        self.header.rank = self.rank
        return ["history_client", str(self.file("records")), str(self.folder / "control")]

    @property
    def joined_at(self) -> float:
        return float(self.header.joined_at / 1e9)


class RecordedJob(Job[Client]):
    def __init__(self, plan: Plan, router: Router) -> None:
        super().__init__(Client, plan.ranks, router, LANDFALL_JOIN_TIMEOUT="40s", **plan.load)
        self.plan, self.router = plan, router
        self._control = Control.from_buffer(
            map_new_file(self.folder / "control", ctypes.sizeof(Control))
        )
        self._next_slot_at = 0.0
        (self.folder / "faults").write_text(f"{plan.ranks} {plan.timeout_ms}\n")
        note("load:", plan.load)
        for rank in range(plan.ranks):
            self.start_client(rank)
        self.await_joins(30)

    def start_client(self, rank: int) -> Client:
        options = self.plan.options_of_a_process()
        client = self.start(rank, **options)
        note(f"{now():.3f} incarnation {client.id} of rank {rank}:", options)
        return client

    def run_for(self, seconds: float, or_until: Callable[[], object] = bool) -> None:
        """Waits. Meanwhile the main thread moves the load on to its next slot every 100 ms."""
        deadline = now() + seconds
        while now() < deadline and not or_until():
            is_main = threading.current_thread() is threading.main_thread()
            if is_main and not self._control.is_quiet and now() > self._next_slot_at:
                self._control.slot += 1
                self._next_slot_at = now() + 0.1
            sleep(0.002)

    def record_fault(
        self,
        kind: str,
        began: float,
        victim: Client | None = None,
        sides: tuple[Iterable[int], Iterable[int]] = ((), ()),
    ) -> None:
        """For a fault that ends now."""
        one, other = (sum(1 << rank for rank in side) for side in sides)
        number = victim.id if victim else 0
        with (self.folder / "faults").open("a") as file:
            file.write(f"{kind} {int(began * 1e9)} {monotonic_ns()} {number} {one} {other}\n")

    def finish(self) -> None:
        """Ends the load, lets what is pending complete, and closes every rank."""
        self._control.is_quiet = 1
        sleep(1)
        for _ in range(14 * self.plan.timeout_ms // 6000 + 1):
            if subprocess.call(["history_check", self.folder, "unfinished"]) == 0:
                break
            sleep(1)
        else:
            for client in self:
                sockets = self.router.on(client.rank, "ss -tnoim; sleep 1; echo; ss -tnoim")
                client.file("sockets").write_text(sockets)
        for client in self.incarnations:
            client.header.must_close = 1
        self.run_for(25, lambda: not any(client.alive for client in self.incarnations))
        for client in self.incarnations:
            expect(
                client.killed_at or client.status == 0,
                f"incarnation {client.id} ended with {client.status}: {client.last_words}",
            )
            client.kill()
            used = ctypes.sizeof(Header) + ctypes.sizeof(Record) * client.header.records
            os.truncate(client.file("records"), used)
        self.record_fault("end", now())

    def check(self) -> tuple[list[str], list[str]]:
        """Returns the breaches, each led by its rule's name, and the checker's whole report."""
        result = subprocess.run(
            ["history_check", self.folder], check=False, stdout=subprocess.PIPE, text=True
        )
        if result.returncode != 1:
            result.check_returncode()
        report = result.stdout.splitlines()
        breaches = [line.removeprefix("BROKEN ") for line in report if line.startswith("BROKEN ")]
        return breaches, report
