"""A seismic graph on 64 hosts, with its checkpoints in memory, through a kill, a pause and a partition."""

import json
import os
import re
import signal
import subprocess
from collections.abc import Callable, Sequence
from pathlib import Path
from shutil import which
from time import monotonic as now
from time import sleep

from ssh_hosts import HOSTS, LAUNCHER, address, boot, make_hosts, pids, sh
from verdicts import CONTROL, bug, holds, need, note

SIZE, KILLED, PAUSED = 64, 5, 0
# The keeper's side has the lowest ranks, so that neither they nor the keeper may decide.
NEAR, FAR = range(24), range(24, SIZE)
REPLAY = f"{which('landfall')} replay parts --workers 1 --memory 64MiB --json --checkpoint-every 1"
SAVED, VIEW = r"saved (\d+) tasks", r"view \d+: (\d+) ranks go on with (\d+) tasks"
Process = subprocess.Popen[bytes]
story: list[str] = []


def make_cluster() -> None:
    """The keeper's host is the script's own, at LAUNCHER."""
    sh("""landfall generate seismic --ranks 64 --tasks 400000 --seed 1 --block-scale 0.01 >graph.csv
          landfall prepare graph.csv parts --cores 1 >prepare.log""")
    alone = subprocess.Popen(
        "landfall replay graph.csv --ranks 1 --no-simulate --json >truth", shell=True
    )
    make_hosts()
    for host in range(len(HOSTS), SIZE):
        boot(host)
    # All namespaces share the kernel's table of neighbours, which is too small to learn these.
    macs = [sh(f"ip -n h{host} -br link show eth0").split()[2] for host in range(SIZE)]
    lines = (f"neigh replace {address(h)} lladdr {macs[h]} dev eth0\n" for h in range(SIZE))
    Path("neighbours").write_text("".join(lines))
    for host in range(SIZE):
        sh(f"ip -n h{host} -batch neighbours")
    Path("hosts").write_text("".join(f"{address(host)}\n" for host in range(SIZE)))
    need(alone.wait() == 0, "the graph does not run on one rank")


def launch(command: str, **settings: str) -> Process:
    with open("log", "a") as log:
        return subprocess.Popen(
            command.split(), env={**os.environ, **settings}, stdout=log, stderr=log
        )


def text() -> str:
    return Path("log").read_text(errors="replace")


def await_log(condition: Callable[[str], object], what: str) -> None:
    until = now() + 90
    while not condition(log := text()):
        need('"digest"' not in log, f"the job ended before {what}")
        if now() > until:
            bug(f"{'; '.join(story)}; {what} never came: {log.splitlines()[-3:]}")
        sleep(0.05)


def await_save() -> None:
    """The job must not end meanwhile, so after 2 s an earlier save will do."""
    seen, until = len(re.findall(SAVED, text())), now() + 2
    await_log(lambda log: len(re.findall(SAVED, log)) > (seen if now() < until else 0), "a save")


def signal_rank(host: int, number: int) -> None:
    ranks = [
        pid for pid in pids(host) if sh(f"cat /proc/{pid}/comm 2>/dev/null || true") == "landfall\n"
    ]
    need(ranks, f"host {host} has no rank")
    for pid in ranks:
        os.kill(pid, number)


def suffer(fault: str, cause: Callable[[], None], size: int) -> None:
    """The job must go on with that many ranks, from its last confirmed save or a later one."""
    await_save()
    seen, began = len(re.findall(VIEW, text())), now()
    cause()
    await_log(lambda log: len(re.findall(VIEW, log)) > seen, f"a view after {fault}")
    log = text()
    view = list(re.finditer(VIEW, log))[seen]
    confirmed = max(map(int, re.findall(SAVED, log[: view.start()])))
    story.append(
        f"{fault}: {view[1]} ranks at {view[2]} (confirmed {confirmed}) after {now() - began:.0f} s"
    )
    note(story[-1])
    if int(view[1]) != size or int(view[2]) < confirmed:
        bug(story[-1])


def partition(seconds: float) -> None:
    """One command cuts at the bridge. On busy cores, one for each host takes longer than the cut."""
    near = ", ".join([LAUNCHER, *map(address, NEAR)])
    far = ", ".join(map(address, FAR))
    rules = f"""add table bridge cut
        add chain bridge cut i {{ type filter hook prerouting priority 0; }}
        add chain bridge cut o {{ type filter hook postrouting priority 0; }}
        add rule bridge cut i ip saddr {{ {far} }} ip daddr {{ {near} }} drop
        add rule bridge cut o ip saddr {{ {near} }} ip daddr {{ {far} }} drop"""
    seen = len(re.findall(VIEW, text()))
    sh(f"nft '{rules}'")
    sleep(seconds)
    if views := re.findall(VIEW, text())[seen:]:
        bug(f"a view began during the partition: {views}")
    sh("nft delete table bridge cut")


def judge(processes: Sequence[Process], cut_seconds: float) -> None:
    """Causes the faults. The processes must then all exit with 0, and the digest must be right."""
    if not CONTROL:
        suffer("a kill", lambda: signal_rank(KILLED, signal.SIGKILL), SIZE - 1)
        suffer("a pause", lambda: signal_rank(PAUSED, signal.SIGSTOP), SIZE - 2)
        sh(
            f"kill -CONT {' '.join(map(str, pids(PAUSED)))} || true"
        )  # The launcher may have ended it.
        suffer(f"a cut of {cut_seconds} s", lambda: partition(cut_seconds), SIZE - 2)
    until = now() + 200
    while any(process.poll() is None for process in processes) and now() < until:
        sleep(0.2)
    statuses = {process.poll() for process in processes}
    digests = {json.loads(report)["digest"] for report in re.findall(r'\{.*"digest".*\}', text())}
    truth = json.loads(Path("truth").read_text())["digest"]
    views = re.findall(VIEW, text())
    resumed = [int(tasks) for _, tasks in views]
    seen = f"{'; '.join(story)}; {len(views)} views, statuses {statuses}, digests {digests} for {truth}"
    is_whole = resumed == sorted(resumed) and int(views[-1][0]) == SIZE - (0 if CONTROL else 2)
    holds(seen) if statuses == {0} and digests == {truth} and is_whole else bug(seen)
