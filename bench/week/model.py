"""Plays a week of faults, notices and slow hosts, on a job that stands still for each change.

Times are in seconds. Work is counted in seconds of the whole job at full speed.
"""

import heapq
import math
import random
from dataclasses import dataclass, field
from enum import Enum, auto

DAY = 86400
WEEK = 7 * DAY


@dataclass(frozen=True)
class Costs:
    """What each step takes in this very job. bench/week.toml explains the names."""

    hold: float
    save: float
    notice_a_loss: float
    restore: float
    drain_save: float
    drain_restore: float
    slow_host: float
    folder: float


@dataclass(frozen=True)
class World:
    """Rates are for one host and day, but those of waves for the whole job."""

    hosts: int
    failures: float
    rack_failures: float
    rack_hosts: int
    slow_hosts: float
    slowdown: float
    spares: float
    refill: float
    parts: int
    notices: float = 0
    waves: float = 0
    wave_share: float = 0
    warning: float = 0


class Kind(Enum):
    LOSS = auto()
    NOTICE = auto()
    SLOW_HOST = auto()


@dataclass(frozen=True, order=True)
class Event:
    time: float
    kind: Kind = field(compare=False)
    hosts: int = 1
    in_one_rack: bool = False
    gone_at: float = math.inf  # Of hosts that have given notice.


def draw_events(world: World, dice: random.Random) -> list[Event]:
    events = []
    wave = max(1, round(world.hosts * world.wave_share))
    for per_day, kind, hosts, in_one_rack in (
        (world.hosts * world.failures, Kind.LOSS, 1, False),
        (world.hosts * world.rack_failures, Kind.LOSS, world.rack_hosts, True),
        (world.hosts * world.slow_hosts, Kind.SLOW_HOST, 1, False),
        (world.hosts * world.notices, Kind.NOTICE, 1, False),
        (world.waves, Kind.NOTICE, wave, False),
    ):
        time = 0.0
        while per_day > 0 and (time := time + dice.expovariate(per_day / DAY)) < WEEK:
            gone_at = time + world.warning if kind is Kind.NOTICE else math.inf
            events.append(Event(time, kind, hosts, in_one_rack, gone_at))
    return events


def best_period(world: World, costs: Costs) -> float:
    """From one save to the next, by Young's rule."""
    losses = world.hosts * (world.failures + world.rack_failures) / DAY
    return max(math.sqrt(2 * costs.hold / losses) + costs.hold, costs.save)


class Job:
    def __init__(self, world: World, costs: Costs, period: float, dice: random.Random) -> None:
        self.world, self.costs, self.period, self.dice = world, costs, period, dice
        self.events: list[Event] = []
        self.resumes_at = 0.0
        self.saved = 0.0  # The work in the last checkpoint.
        self.in_folder = 0.0
        self.reads_folder_until = 0.0
        # The latest drain: when its save begins, whom it serves, and what that adds to `saved`.
        self.drain_at = -math.inf
        self.leavers: list[Event] = []
        self.drain_adds = 0.0
        # Hosts whose partners have the only copies, and until when.
        self.exposed = 0
        self.exposed_until = 0.0
        self.departures: list[Event] = []

    def play(self, events: list[Event]) -> float:
        """Returns the work that is kept at the week's end."""
        self.events = sorted(events)
        while self.events and self.events[0].time < WEEK:
            event = heapq.heappop(self.events)
            if event.kind is Kind.LOSS:
                self.lose(event)
            elif event.kind is Kind.NOTICE:
                self.drain(event)
            else:
                self.saved -= self.costs.slow_host * (1 - 1 / self.world.slowdown)
                heapq.heappush(self.events, Event(event.time + self.costs.slow_host, Kind.NOTICE))
        unsaved = self.stop(WEEK)
        return self.saved + unsaved

    def stop(self, now: float) -> float:
        """Takes in the saves since the job resumed, and returns the work that none of them has."""
        costs, period = self.costs, self.period
        ran = max(0.0, now - self.resumes_at)

        def saved_by(seconds: float) -> float:
            return max(0, (seconds - costs.save + costs.hold) // period) * (period - costs.hold)

        # A write to the folder begins at a save, and a change of the members ends it.
        write = math.ceil(costs.folder / period) * period
        if (writes := (ran - period - costs.save - costs.folder) // write) >= 0:
            self.in_folder = self.saved + (1 + writes * write / period) * (period - costs.hold)
        self.saved += saved_by(ran)
        return ran * (1 - costs.hold / period) - saved_by(ran)

    def drain(self, notice: Event) -> None:
        costs = self.costs
        joins_the_next = notice.time <= self.drain_at
        begins = self.drain_at if joins_the_next else max(notice.time, self.resumes_at)
        if begins + costs.drain_save > notice.gone_at:
            heapq.heappush(self.events, Event(notice.gone_at, Kind.LOSS, notice.hosts))
            return
        if not joins_the_next:
            self.drain_adds = self.stop(notice.time)
            self.saved += self.drain_adds
            self.drain_at, self.leavers = begins, []
            self.resumes_at = begins + costs.drain_save + costs.drain_restore
        self.leavers.append(notice)
        self.replace(notice)

    def lose(self, loss: Event) -> None:
        costs, now = self.costs, loss.time
        self.stop(now)
        if now < self.drain_at + costs.drain_save:  # That save fails, and is tried again.
            self.saved -= self.drain_adds
            self.drain_at = -math.inf
            for leaver in self.leavers:
                self.departures = [each for each in self.departures if each is not leaver]
                again = Event(now, Kind.NOTICE, leaver.hosts, gone_at=leaver.gone_at)
                heapq.heappush(self.events, again)
        if now >= self.exposed_until:
            self.exposed = 0
        # The two copies of a part are never in one rack.
        among_the_lost = 0 if loss.in_one_rack else loss.hosts * (loss.hosts - 1) / 2
        lost_pairs = (among_the_lost + loss.hosts * self.exposed) / self.world.hosts
        self.exposed += loss.hosts
        self.resumes_at = self.exposed_until = now + costs.notice_a_loss + costs.restore
        if self.dice.random() > math.exp(-lost_pairs):
            self.saved, self.exposed = self.in_folder, 0
            self.reads_folder_until = math.inf if self.in_folder else 0
        if now < self.reads_folder_until:
            self.resumes_at = self.reads_folder_until = self.resumes_at + costs.folder
        self.replace(loss)

    def replace(self, gone: Event) -> None:
        """With no spare left, some hosts run a part more, until a change takes new ones in."""
        world = self.world
        self.departures = [e for e in self.departures if e.time > gone.time - world.refill]
        spares = round(world.hosts * world.spares)
        before = sum(each.hosts for each in self.departures)
        self.departures.append(gone)
        if before <= spares < before + gone.hosts:
            self.saved -= world.refill / (world.parts + 1)
            heapq.heappush(self.events, Event(gone.time + world.refill, Kind.NOTICE, hosts=0))


def useful_share(world: World, costs: Costs, weeks: int) -> float:
    """The mean work that is kept, over what all hosts could do, the spares included."""
    kept = 0.0
    for seed in range(weeks):
        dice = random.Random(seed)
        kept += Job(world, costs, best_period(world, costs), dice).play(draw_events(world, dice))
    return kept / weeks / WEEK / (1 + world.spares)
