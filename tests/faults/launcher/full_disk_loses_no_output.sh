#!/usr/bin/env bash
# A detached job on hosts with disks of their own. That of the next in line is full for a while, and then that of the supervisor.
# The job must move on and give 0, and every copy that has the status must have every line. Then a job's one shared disk is full
# for a while, and its supervisor is killed afterwards. It has lost lines, so it must not give 0.
source "$(dirname "$0")/../harness/ssh.sh"
on_hosts <<'END'
sh("mkdir disk; for each in disk0 disk2 shared; do mkdir $each; mount -t tmpfs -o size=1m none $each; done")
make_hosts()


def follow(folder: str) -> Job:
    job = Job(f"--restart --detach --job-dir {folder}/run", WAVE_STEPS=400)
    need(job.wait(30) == 0, f"the job did not start: {job.text()}")
    job.attach(f"{folder}/run")
    job.reach("saved 10\n")
    return job


def fill(disk: str) -> None:
    sh(f"cat /dev/zero >{disk}/filler 2>/dev/null || true")


def missing(text: str) -> list[int]:
    return [step for step in range(5, 401, 5) if len(set(re.findall(rf"\[(\d)\] .* saved {step}\n", text))) != 8]


job = follow("disk")
fill("disk2")
job.reach("saved 100\n")
sh("rm disk2/filler")
fill("disk0")
held, seen = job.outcome(60)
if not held or missing(job.text()):
    bug(f"{seen}, and the steps {missing(job.text())} lack lines")
for host in 1, 2, 3:
    sh(f"timeout 10 sh -c 'until [ -e disk{host}/run/status ]; do sleep 0.05; done'")
    if lost := missing(sh(f"landfall attach disk{host}/run")):
        bug(f"in the copy of host {host}, the steps {lost} lack lines")

job = follow("shared")
fill("shared")
time.sleep(5)
sh("rm shared/filler")
job.reach("saved 350\n")
for host in HOSTS:
    signal_process(host, "supervisor", signal.SIGKILL)
if (status := job.wait(60)) != (1 if missing(job.text()) else 0):
    bug(f"the job gave {status}, and the steps {missing(job.text())} lack lines")
holds(f"{seen}; with one full disk for all, it gave {status}")
END
