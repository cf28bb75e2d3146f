#!/usr/bin/env bash
# A job is started with --detach over a real sshd, and the launcher's host is then cut off for 40 s, and a rank is killed. Nothing
# else may happen. The first host has a job folder of its own, and `attach` must give the right answer from a copy of the
# launcher's, while the job runs and after its end. A second launch in that folder must be refused, and harm nothing.
source "$(dirname "$0")/../harness/ssh.sh"
on_hosts <<'END'
sh("mkdir disk")
make_hosts()
options = "--restart --detach --job-dir disk/run"
job = Job(options, WAVE_STEPS=480, WAVE_NAP_US=100000)
if (status := job.wait(30)) != 0 or running_ranks() != 8:
    bug(f"the launcher gave {status} with {running_ranks()} ranks running: {job.text()}")
if "8 running" not in sh("landfall status disk/run"):
    bug("status does not find the job")
sh("mv disk/run copy")
second = Job(options, "second.log", WAVE_STEPS=1)
if second.wait(20) != 1 or "another job has had the folder" not in second.text():
    bug(f"a second launch said: {second.text()}")
cut_launcher()
os.kill(next(pid for pid in pids(2) if Path(f"/proc/{pid}/comm").read_text() == "wave\n"), signal.SIGKILL)
time.sleep(40)
heal_launcher()
for when in "while it ran", "after its end":
    with job.log.open("w") as output:
        job.process = subprocess.Popen("landfall attach copy".split(), stdout=output, stderr=output)
    held, seen = job.outcome(90)
    if not held or job.text().count("restarting it") != 1:
        bug(f"{when}, {seen}")
holds(seen)
END
