"""A job of campaign_member, and the blows that it can suffer however it was started."""

import random
import signal
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from pathlib import Path
from time import sleep
from typing import ClassVar

from scenarios.campaign.record import Event, Record, view_of
from scenarios.campaign.site import Site, send
from scenarios.harness.system import now, until
from scenarios.harness.verdict import need, note

MEMBER = "campaign_member"
LISTED_HOSTS = 6
PATIENCE = 70  # It only turns a hang into a record. The rules have the promised times.


class Stalled(Exception):
    """The job does not go on. The rules say which promise that breaks."""


class Campaign(ABC):
    """A blow is a method, which ends once it has undone its harm."""

    leader: ClassVar[str]  # A word in the command of the process that keeps the log.

    def __init__(self, seed: int, levels: str) -> None:
        self.dice = dice = random.Random(seed)
        self.levels = levels or dice.choice(["memory", "both", "both", "folder"])
        self.record = Record(Path("records").resolve())
        self.record.folder.mkdir()
        shards, steps = dice.choice([1, 2, 3]), dice.choice([5, 40, 150])
        settings = {
            "RECORDS": str(self.record.folder),
            "LEVELS": self.levels,
            "SAVE_EVERY": str(steps),
            "LANDFALL_SHARDS": str(shards),
        }
        self.site = Site(LISTED_HOSTS + 1, settings)
        self.hosts, self.ranks, self.run = list(range(LISTED_HOSTS)), LISTED_HOSTS, 0
        self.summary = f"{shards} shards, saves to {self.levels} every {steps} steps"

    @abstractmethod
    def start(self, host: int) -> None:
        """Starts what runs there, as at a boot."""

    @abstractmethod
    def draw_blows(self) -> list[str]: ...

    def launch(self) -> None:
        self.run += 1
        self.site.settings |= {"RUN": str(self.run), "LANDFALL_JOB_ID": f"run-{self.run}"}
        for host in self.hosts:
            self.start(host)
        self.await_work(0, self.ranks)
        for host in self.site.hosts:
            self.site.back_up(host)

    def has_ended(self) -> bool:
        return all(process.poll() is not None for process in self.site.started.values())

    def newest_view(self) -> Event | None:
        return max(self.record.read_on()["view"], key=view_of, default=None)

    def await_work(self, since: float, ranks: int = 0) -> None:
        """Until a view that began after `since`, with at least so many ranks, has taken a step."""

        def works() -> bool:
            view = self.newest_view()
            if not view or view.run < self.run or view.at < since or len(view.members) < ranks:
                return False
            steps = reversed(self.record["step"][-2000:])
            return any(view_of(step) == view_of(view) and step.code == "ok" for step in steps)

        until(lambda: works() or self.has_ended(), PATIENCE, step=0.1)
        if not works():
            self.stall(f"work in a new view of {ranks} ranks or more")

    def stall(self, awaited: str) -> None:
        self.record.write("stalled", awaited=awaited)
        raise Stalled

    def victims(self, count: int = 1, besides: Sequence[int] = ()) -> list[int]:
        """Hosts with ranks. Every other time, the first is the leader's."""
        busy = [h for h in self.hosts if self.site.processes(h, MEMBER) and h not in besides]
        self.dice.shuffle(busy)
        if self.dice.random() < 0.5:
            busy.sort(key=lambda host: not self.site.processes(host, self.leader))
        return need(busy[:count], "no host has a rank")

    def harm(self, what: str, hosts: list[int], **more: object) -> float:
        """Call it just before the deed."""
        leads = any(self.site.processes(host, self.leader) for host in hosts)
        note(f"{now():.3f} {what} {hosts}", f"with the {self.leader}" * leads, more or "")
        self.record.write("harm", what=what, hosts=hosts, leads=leads, **more)
        return now()

    def bring_back(self, hosts: list[int]) -> None:
        for host in hosts:
            disk = self.dice.choice(["same", "old", "empty"])
            note(f"{now():.3f} host {host} returns with its disk {disk}")
            self.site.switch_on(host, disk)
            self.record.write("returned", host=host, disk=disk)
            self.start(host)

    def lose(self, hosts: list[int]) -> float:
        began = self.harm("loss", hosts)
        self.site.switch_off(hosts)
        return began

    def revive(self, host: int, old_ranks: list[int]) -> None:
        """The old processes must end by themselves. A host that then has no rank is rebooted."""
        if not until(
            lambda: set(old_ranks).isdisjoint(self.site.processes(host, MEMBER)), PATIENCE
        ):
            self.stall("the end of the processes that were left out")
        sleep(2)
        if not self.site.processes(host, MEMBER) or self.site.started[host].poll() is not None:
            self.harm("loss", [host], is_idle=True)
            self.site.switch_off([host])
            self.bring_back([host])

    def suffer(self, name: str) -> None:
        sleep(self.dice.uniform(0.3, 2))
        began = now()
        blow: Callable[[], None] = getattr(self, name)
        try:
            blow()
            self.await_work(0, self.ranks)
        finally:
            self.record.write("blow", name=name, began=began)

    def crash(self, number: int = signal.SIGKILL) -> None:
        (host,) = hosts = self.victims()
        ranks = self.site.processes(host, MEMBER)
        began = self.harm("crash" if number == signal.SIGKILL else "hang", hosts)
        send(ranks, number)
        self.await_work(began)
        send(ranks, signal.SIGCONT)
        self.revive(host, ranks)

    def hang(self) -> None:
        self.crash(signal.SIGSTOP)

    def power_cut(self, count: int = 1) -> None:
        hosts = self.victims(count)
        self.await_work(self.lose(hosts))
        self.bring_back(hosts)

    def two_at_once(self) -> None:
        self.power_cut(2)

    def two_in_turn(self) -> None:
        """The second goes as soon as the job has restored."""
        first = self.victims()
        self.await_work(self.lose(first))
        second = self.victims()
        self.await_work(self.lose(second))
        self.bring_back(first + second)

    def reboot(self, most_seconds: float = 9) -> None:
        """The host is back before the job has got over its loss."""
        hosts = self.victims()
        began = self.lose(hosts)
        sleep(self.dice.uniform(0, most_seconds))
        self.bring_back(hosts)
        self.await_work(began)

    def quick_reboot(self) -> None:
        self.reboot(0)

    def freeze(self) -> None:
        """It wakes in a job that has gone on without it."""
        hosts = self.victims()
        ranks, began = self.site.processes(hosts[0], MEMBER), self.harm("freeze", hosts)
        self.site.signal(hosts, signal.SIGSTOP)
        self.await_work(began)
        self.site.signal(hosts, signal.SIGCONT)
        self.revive(hosts[0], ranks)

    def cut(self) -> None:
        hosts = self.victims()
        ranks, began = self.site.processes(hosts[0], MEMBER), self.harm("cut", hosts)
        self.site.unplug(hosts)
        self.await_work(began)
        self.site.plug_in(hosts)
        self.revive(hosts[0], ranks)

    def hiccup(self) -> None:
        hosts, seconds = self.victims(self.dice.choice([1, 2])), self.dice.uniform(1, 4.5)
        is_cut = self.dice.random() < 0.5
        self.harm("hiccup", hosts, seconds=round(seconds, 1), is_cut=is_cut)
        self.site.unplug(hosts) if is_cut else self.site.signal(hosts, signal.SIGSTOP)
        sleep(seconds)
        self.site.plug_in(hosts) if is_cut else self.site.signal(hosts, signal.SIGCONT)
        sleep(4)

    def outage(self) -> None:
        """The whole network is out for long enough to end the view, which must cost no rank."""
        began = self.harm("outage", [])
        self.site.unplug(self.hosts)
        sleep(self.dice.uniform(10, 14))
        self.site.plug_in(self.hosts)
        self.await_work(began)

    def finish(self) -> None:
        """An agent that came after the end would wait for its job, so all must have called."""
        established = "ss -Htn state established"
        until(lambda: all(self.site.router.on(host, established) for host in self.hosts), 10)
        sleep(1)
        (self.record.folder / "end").touch()
        self.await_exits(20)
        self.record.write("output", text=self.site.output())

    def await_exits(self, seconds: float) -> None:
        until(self.has_ended, seconds)
        for host, process in self.site.started.items():
            self.record.write("exited", run=self.run, host=host, status=process.poll())
        self.site.switch_off(self.hosts)
