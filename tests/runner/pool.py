"""Hands out the cores that this process may use, so that no two jobs share one."""

import os
import queue
import re
import threading
from collections.abc import Callable

from .jobs import Job


class OwnCores:
    def __init__(self) -> None:
        self.seats = sorted(os.sched_getaffinity(0))

    def needed_by(self, job: Job) -> int:
        return min(job.cores, len(self.seats))

    def cores_of(self, seats: list[int]) -> list[int]:
        return seats


class SharedCores(OwnCores):
    """So many jobs run at once, and each may use every core."""

    def __init__(self, at_once: int) -> None:
        self.cores = sorted(os.sched_getaffinity(0))
        self.seats = list(range(at_once or max(8, min(32, len(self.cores) * 3 // 2))))

    def needed_by(self, job: Job) -> int:
        return min(job.crowded_weight, len(self.seats))

    def cores_of(self, seats: list[int]) -> list[int]:
        return self.cores


def least_seconds(jobs: list[Job], pool: OwnCores) -> float:
    """How long the jobs would take if no core were ever idle."""
    return sum(job.seconds * pool.needed_by(job) for job in jobs) / len(pool.seats)


def fitted(jobs: list[Job], pool: OwnCores, seconds: float, always: str) -> list[Job]:
    """The jobs whose names match `always`, and as many others as fit into the time."""
    kept = [job for job in jobs if re.search(always, str(job))]
    others = [job for job in jobs if not re.search(always, str(job)) and job.seconds <= seconds]
    left = seconds - least_seconds(kept, pool)
    for job in sorted(others, key=lambda job: least_seconds([job], pool)):
        if (left := left - least_seconds([job], pool)) >= 0:
            kept.append(job)
    return kept


def in_starting_order(jobs: list[Job], pool: OwnCores) -> list[Job]:
    """A job that would prolong the run if it began late comes first.

    The rest go from the widest to the narrowest. The cores that one job leaves then fit the next,
    and short jobs on one core fill the gaps at the end.
    """
    too_long = least_seconds(jobs, pool) / 4
    return sorted(
        jobs, key=lambda job: (job.seconds < too_long, -pool.needed_by(job), -job.seconds)
    )


def run_all(jobs: list[Job], pool: OwnCores, run: Callable[[Job, list[int]], None]) -> None:
    waiting = [(pool.needed_by(job), job) for job in in_starting_order(jobs, pool)]
    free = list(pool.seats)
    returned: queue.Queue[list[int]] = queue.Queue()

    def run_and_return(job: Job, seats: list[int]) -> None:
        try:
            run(job, pool.cores_of(seats))
        finally:
            returned.put(seats)

    while waiting or len(free) < len(pool.seats):
        fitting = (place for place, (needed, _) in enumerate(waiting) if needed <= len(free))
        if not free or (place := next(fitting, None)) is None:
            free = sorted(free + returned.get())
            continue
        needed, job = waiting.pop(place)
        threading.Thread(target=run_and_return, args=(job, free[:needed]), daemon=True).start()
        del free[:needed]
