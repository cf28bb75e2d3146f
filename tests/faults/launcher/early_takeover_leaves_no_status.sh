#!/usr/bin/env bash
# The first agent of a detached job is told to leave while the ranks have yet to join. Another takes over, and the job goes on.
# The end of that agent must not pass for the job's: the folder must stay, and `attach` must give the answer and 0.
source "$(dirname "$0")/../harness/ssh.sh"
on_hosts <<'END'
make_hosts()
# The run on one rank, which gives the truth, must not wait.
sh("""mv wave solver; printf '#!/bin/sh\\n[ $LANDFALL_SIZE = 1 ] || touch hold-join\\nexec ./solver' >wave; chmod +x wave""")
job = Job("--restart --detach --job-dir run", WAVE_STEPS=20)
sh("timeout 30 sh -c 'until [ $(grep -s starting run/output | wc -l) = 8 ]; do sleep 0.05; done'")
sh("cp solver next; mv next wave")
agent = next(pid for pid in pids(0) if Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1:2] == ["run"])
os.kill(agent, signal.SIGTERM)
sh(f"timeout 20 sh -c 'while [ -e /proc/{agent} ]; do sleep 0.05; done' || true; sleep 1")
if Path(f"/proc/{agent}").exists() or not Path("run/detached.json").exists() or Path("run/status").exists():
    bug(f"the launcher gave {job.process.poll()}, and left {os.listdir('run') if os.path.isdir('run') else 'no folder'}")
sh("rm hold-join; timeout 40 sh -c 'until [ -e run/status ]; do sleep 0.05; done'")
if job.wait(10) != 0:
    bug(f"`--detach` gave {job.process.returncode} for a job that has joined: {job.text()[-300:]}")
job.attach("run")
held, seen = job.outcome(10)
holds(seen) if held and "taken over" in job.text() else bug(seen)
END
