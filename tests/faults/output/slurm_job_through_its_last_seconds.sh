#!/usr/bin/env bash
# A replay under the Slurm recipe suffers each fault in turn, in its last seconds. See last_seconds.py.
# Heavy: it runs seven jobs, and waits out a lost node.
# shellcheck disable=SC2034  # The harness reads it.
limit=500
source "$(dirname "$0")/../harness/tellers.sh"
under_slurm 4 <<'END'
from last_seconds import *

sh("mkdir small; mount -t tmpfs -o size=1m none small")
prepare()


def pause(pid: int) -> None:
    send(pid, signal.SIGSTOP)
    time.sleep(5)
    send(pid, signal.SIGCONT)


def fill() -> None:
    with open("small/out", "a") as file:  # Its last page may have room for the report.
        file.write("\n" * (-file.tell() % 4096))
    sh("cat /dev/zero >small/filler 2>/dev/null || true")


for fault, cause in {
    "rank 0 is killed": lambda: send(pid_of(0), signal.SIGKILL),
    "its agent is killed": lambda: send(agent, signal.SIGKILL),
    "its agent pauses": lambda: pause(agent),
    "srun is killed": lambda: send(srun, signal.SIGKILL),
    "the supervisor is killed": lambda: send(supervisor, signal.SIGKILL),
    "the disk is full": fill,
    "a node is lost": lambda: spawn(f"[ ! -e /proc/{last_agent} ] || timeout 5 bash -c 'lose_node n4 {last_agent}'").wait(),
}.items():
    sh("rm -f small/*")
    job = sbatch(RANKS, "small/out", command=COMMAND)
    await_the_start(lambda: read("small/out"))
    agent, last_agent = parent_of(pid_of(0)), parent_of(pid_of(RANKS - 1))
    supervisor = parent_of(srun := int(sh("pgrep -ox -r D,R,S srun")))
    moment = await_the_end(lambda: read("small/out"))
    cause()
    judge(f"{fault} {moment}", status_of(job, 120), read("small/out"))
holds("each job gave its digest and its output, or kept its checkpoint")
END
