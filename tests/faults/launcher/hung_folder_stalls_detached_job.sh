#!/usr/bin/env bash
# All hosts share a detached job's folder, and its server hangs for 8 s. A rank that is killed meanwhile must be restarted,
# no other agent may take over, and `attach` must then give the right answer.
source "$(dirname "$0")/../harness/file_server.sh"
build wave -O2 -lm
QUIET_CLOSE=1 file_server shared
SERVER=$server steps ssh_hosts <<'END'
make_hosts()
job = Job("--restart --detach --job-dir shared/run", WAVE_STEPS=120, WAVE_NAP_US=100000)
need(job.wait(30) == 0, job.text())
time.sleep(1)
os.kill(int(os.environ["SERVER"]), signal.SIGSTOP)
time.sleep(4)
sh("kill -s KILL $(pgrep -nx wave)")
time.sleep(4)
ranks = running_ranks()
os.kill(int(os.environ["SERVER"]), signal.SIGCONT)
with job.log.open("w") as output:
    job.process = subprocess.Popen("landfall attach shared/run".split(), stdout=output, stderr=output)
held, seen = job.outcome(60)
holds(seen) if held and ranks == 8 and "taken over" not in job.text() else bug(f"{ranks} ranks ran, and {seen}")
END
