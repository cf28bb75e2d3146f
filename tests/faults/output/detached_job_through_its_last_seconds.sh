#!/usr/bin/env bash
# A detached replay on hosts with disks of their own suffers each fault in turn, in its last seconds. See last_seconds.py.
# Heavy: it runs eight jobs, and waits out two lost hosts.
# shellcheck disable=SC2034  # The harness reads it.
limit=500
source "$(dirname "$0")/../harness/base.sh"
steps ssh_hosts changing_pool tellers last_seconds <<'END'
sh("for host in 0 1 2 3; do mkdir disk$host; mount -t tmpfs -o size=4m none disk$host; done")
make_disks(4)
prepare()


def pause(pid: int) -> None:
    send(pid, signal.SIGSTOP)
    time.sleep(5)
    send(pid, signal.SIGCONT)


def lose(host: int) -> None:
    power_off(host)
    lost.append(host)


def fill(hosts: str) -> None:
    sh(f"for disk in disk[{hosts}]; do cat /dev/zero >$disk/filler 2>/dev/null || true; done")


lost = []
for number, (fault, cause) in enumerate({
    "the first host is lost": lambda: lose(0),
    "the next in line is lost": lambda: lose(2),
    "the supervisor is killed": lambda: signal_process(0, "supervisor", signal.SIGKILL),
    "rank 0 is killed": lambda: send(pid_of(0), signal.SIGKILL),
    "the first agent pauses": lambda: pause(agent),
    "the first agent has SIGTERM": lambda: send(agent, signal.SIGTERM),
    "the first disk is full": lambda: fill("0"),
    "all disks are full": lambda: fill("0-3"),
}.items()):
    sh(f"""rm -rf job; landfall run --detach --job-dir disk/run{number} --hosts hosts --min-ranks 2 -- {COMMAND}
           cp -a disk/run{number} job""")

    def printed() -> str:
        return read(f"disk0/run{number}/errors") + read(f"disk0/run{number}/output")

    await_the_start(printed)
    agent = parent_of(pid_of(0))
    moment = await_the_end(printed)
    cause()
    judge(f"{fault} {moment}", *attach(seconds=90))
    need(within(60, lambda: not sh("pgrep -x -r D,R,S 'landfall|exe' || true")), "processes are left")
    sh("rm -f disk?/filler")
    while lost:
        sh(f"ip link set v{lost[-1]} master br0")
        start_sshd(lost.pop())
holds("each job gave its digest and its output, or kept its checkpoint")
END
