"""A switch for separate small jobs, each with a path whose queue, stalls and losses can change."""

from __future__ import annotations

import os
import queue
import random
import threading
from dataclasses import dataclass
from time import monotonic as now
from time import sleep

import switched_hosts


@dataclass
class Way:
    """What happens to the frames that go to one host. They stay in order."""

    delay: float = 0.002
    loss: float = 0
    held_until: float = 0


ways: list[Way] = []


def changing_switch(taps: list[int], delay: float) -> None:
    lines: list[queue.Queue[tuple[float, bytes]]] = [queue.Queue() for _ in taps]
    ways.extend(Way() for _ in taps)

    def read(tap: int) -> None:
        while True:
            frame = os.read(tap, 70000)
            host = frame[5] - 1
            if not frame[0] & 1 and random.random() >= ways[host].loss:
                lines[host].put((max(now(), ways[host].held_until) + ways[host].delay, frame))

    def write(host: int) -> None:
        while True:
            due, frame = lines[host].get()
            sleep(max(0.001, due - now()))
            os.write(taps[host], frame)

    for host, tap in enumerate(taps):
        threading.Thread(target=read, args=[tap], daemon=True).start()
        threading.Thread(target=write, args=[host], daemon=True).start()


switched_hosts.slow_switch = changing_switch
