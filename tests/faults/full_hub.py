"""A job of network/hub.cpp on 64 hosts, whose links have 500 Mbit/s and short queues."""

import os
import re
import subprocess
from dataclasses import dataclass
from pathlib import Path
from time import monotonic, sleep

from switched_hosts import network, on, sh
from verdicts import CONTROL, bug, need

HOSTS = 64
SECONDS = 30


@dataclass
class Outcome:
    mean_wait: float
    longest_wait: float
    dead_links: int

    def __str__(self) -> str:
        return (
            f"a record waited {self.longest_wait:.2f} s, the mean was {self.mean_wait:.2f} s, "
            f"and {self.dead_links} links were called dead"
        )


def run_hub() -> Outcome:
    """Ends the script if a transfer fails. The control leaves the links uncapped."""
    network(HOSTS, mtu=9000)
    for host in range(HOSTS):
        sh(host, "ip link set eth0 gso_max_segs 65535")
        if not CONTROL:
            cap = "root tbf rate 500mbit burst 128kb limit"
            sh(None, f"tc qdisc add dev port0-{host} {cap} 256kb")
            sh(host, f"tc qdisc add dev eth0 {cap} 1mb")
    job = {"LANDFALL_SIZE": str(HOSTS), "LANDFALL_JOB_DIR": os.getcwd() + "/job"}
    with open("log", "a") as log:
        for host in range(HOSTS):
            with on(host):
                variables = {**os.environ, **job, "LANDFALL_RANK": str(host)}
                subprocess.Popen(["./hub", str(SECONDS)], env=variables, stdout=log, stderr=log)
    deadline = monotonic() + SECONDS + 90
    while True:
        said = Path("log").read_text()
        if failure := re.search("failed: .*", said):
            bug("with no fault, a transfer " + failure[0])
        if waits := re.search(r"waits: (\S+) (\S+)\n", said):
            return Outcome(float(waits[1]), float(waits[2]), said.count("the link to rank"))
        need(monotonic() < deadline, "the hub did not report")
        sleep(0.2)
