#!/usr/bin/env bash
# All ranks are killed, one after the other, and the resume must count as one restart. A host's agent is then killed, and ssh hangs on its
# way there. The others finish the work, so the job must give 0, as one that has never resumed does.
source "$(dirname "$0")/../harness/ssh.sh"
on_hosts <<'END'
make_hosts()
job = Job("--restart", WAVE_STEPS=100, WAVE_FOLDER=folder / "saves")
job.reach("saved 10")
for pid in sh("pgrep -x wave").split():
    os.kill(int(pid), signal.SIGKILL)
    time.sleep(0.01)
job.reach("resuming from")
job.reach("saved 40")
configure_ssh(f"Host {address(2)}", "ProxyCommand sleep 100")
os.kill(next(pid for pid in pids(2) if Path(f"/proc/{pid}/comm").read_text() == "landfall\n"), signal.SIGKILL)
held, seen = job.outcome(90)
if not held:
    bug(seen)
if "checkpoint folder (9 restarts left)" not in job.text():
    bug(re.findall(r".*resuming from.*", job.text())[0])
holds(seen)
END
