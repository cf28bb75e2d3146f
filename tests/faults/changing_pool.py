"""A solver that saves only when it has a notice, on hosts that are drained, added, lost and mended."""

import os
import re
import signal
import subprocess
import time
import uuid
from collections.abc import Callable, Iterable
from itertools import pairwise
from pathlib import Path

from ssh_hosts import HOSTS, address, answers, boot, folder, make_hosts, pids, sh
from verdicts import bug, need

SETTINGS = "WAVE_ROWS=4 WAVE_WIDTH=256 WAVE_STEPS=1000"
SOLVER = f"env {SETTINGS} WAVE_NAP_US=60000 WAVE_SAVE=9999 WAVE_HEED=1 {folder}/wave"
BOTH_LEVELS = SOLVER.replace(
    "WAVE_SAVE=9999", f"WAVE_SAVE=10 WAVE_FOLDER={folder}/saves WAVE_FOLDER_EVERY_MS=3600000"
)
Process = subprocess.Popen[bytes]


def make_pool(count: int, listed: int) -> None:
    make_hosts()
    for host in range(len(HOSTS), count):
        boot(host)
    Path("hosts").write_text("".join(f"{address(host)}\n" for host in range(listed)))


def launch(command: str) -> Process:
    with open("job.log", "a") as log:
        return subprocess.Popen(command.split(), stdout=log, stderr=log)


def start_by_hand(host: int, options: str, solver: str = SOLVER, variables: str = "") -> Process:
    """An agent, with no ssh."""
    sh("[ -e secret ] || (umask 077; head -c 32 /dev/urandom | base64 >secret)")
    variables += f" LANDFALL_SECRET_FILE={folder}/secret LANDFALL_JOB_ID=run-1"
    agent = f"landfall agent --hosts hosts --host {address(host)} {options} -- {solver}"
    return launch(f"ip netns exec h{host} env TMPDIR={folder}/tmp{host} {variables} {agent}")


def text() -> str:
    return Path("job.log").read_text(errors="replace")


def said() -> list[str]:
    return re.findall(r"^landfall: (.*)", text(), re.MULTILINE)


def expect(condition: Callable[[], object], what: str, seconds: float = 30) -> None:
    until = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > until:
            bug(f"{what} never came; the launcher said {said()[-4:]}")
        time.sleep(0.03)


def working_ranks() -> int:
    """Of the newest view, once that has taken a step."""
    views = list(re.finditer(r"view (\d+) members(.*)", log := text()))
    if not views:
        return 0
    newest = max(views, key=lambda view: int(view[1]))
    restored = re.search(r"restored state", log[newest.start() :])
    is_at_work = restored and "took" in log[newest.start() + restored.start() :]
    return len(newest[2].split()) if is_at_work else 0


def solvers(host: int) -> list[int]:
    names = {pid: sh(f"cat /proc/{pid}/comm 2>/dev/null || true") for pid in pids(host)}
    return [pid for pid, name in names.items() if name == "wave\n"]


def expect_work_on(hosts: Iterable[int], seconds: float = 30) -> None:
    wanted = list(hosts)

    def is_so() -> bool:
        return working_ranks() == len(wanted) and all(map(solvers, wanted))

    expect(is_so, f"work on the hosts {wanted}", seconds)


def begin(verb: str, hosts: Iterable[int], options: str = "") -> subprocess.Popen[str]:
    words = ["landfall", verb, "job", *map(address, hosts), *options.split()]
    return subprocess.Popen(words, stderr=subprocess.PIPE, text=True)


def succeed(command: subprocess.Popen[str]) -> None:
    errors = command.communicate()[1]
    if command.returncode != 0:
        bug(f"{command.args!r} failed: {errors}; the launcher said {said()[-4:]}")


def fail(command: subprocess.Popen[str], cause: str) -> None:
    errors = command.communicate()[1]
    if command.returncode != 1 or cause not in errors:
        bug(f"{command.args!r} gave {command.returncode} and {errors!r}, and not '{cause}'")


def agent_of(host: int) -> int:
    lines = {pid: sh(f"tr '\\0' ' ' </proc/{pid}/cmdline || true") for pid in pids(host)}
    agents = [
        pid for pid, line in lines.items() if re.match(r"\S*(landfall|exe) (agent|run)", line)
    ]
    need(agents, f"host {host} has no agent")
    return min(agents)


def tell_to_end(host: int) -> None:
    os.kill(agent_of(host), signal.SIGTERM)


def refuse_logins(host: int) -> None:
    os.kill(min(pids(host)), signal.SIGKILL)  # The sshd that listens.


def take_logins_in_a_new_boot(host: int) -> None:
    """After `refuse_logins`."""
    Path("boot_id").write_text(f"{uuid.uuid4()}\n")
    sh(f"""ip netns exec h{host} sh -ec 'mount --bind boot_id /proc/sys/kernel/random/boot_id
               exec /usr/sbin/sshd -E {folder}/sshd{host} -f {folder}/sshd{host}.conf'""")


def step_in_the_folder() -> int:
    return int(sh(f"LANDFALL_SIZE=1 {BOTH_LEVELS} | grep -m 1 restored").split()[7])


def switch_on(host: int) -> None:
    """After `power_off`."""
    sh(f"""ip link set v{host} master br0
           ip netns exec h{host} /usr/sbin/sshd -E {folder}/sshd{host} -f {folder}/sshd{host}.conf""")


def repeated_steps() -> list[int]:
    steps = sorted(map(int, re.findall(r"took (\d+)", text())))
    return [step for step, after in pairwise(steps) if step == after]


def work_a_while() -> None:
    steps = text().count("took")
    expect(lambda: text().count("took") >= steps + 10, "more work")


def finish(job: Process, other_truth: Iterable[str] = ()) -> None:
    """It must give 0, and only digests that a run on one rank gives."""
    Path("hurry").touch()
    truth = answers(sh(f"env LANDFALL_SIZE=1 {SETTINGS} WAVE_SAVE=1 ./wave")).union(other_truth)
    expect(lambda: job.poll() is not None, "the job's end", 60)
    wrong = [*answers(text()) - truth, *re.findall(r".*BUG.*", text())]
    if job.returncode != 0 or "RESULT" not in text() or wrong:
        bug(f"the job gave {job.returncode} {wrong[:3]}; the launcher said {said()[-4:]}")
