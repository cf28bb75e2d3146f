#!/usr/bin/env bash
# A job with --restart and --stage loses a host, and ssh hangs on its way there. The others finish the work, so the job must give 0 within
# seconds, and not go on trying that host. CONTROL: no --stage.
source "$(dirname "$0")/../harness/ssh.sh"
on_hosts <<'END'
make_hosts()
job = Job("--restart" + " --stage solve" * (not CONTROL), WAVE_STEPS=100)
job.reach("saved 10")
configure_ssh(f"Host {address(2)}", "ProxyCommand sleep 100")
os.kill(next(pid for pid in pids(2) if Path(f"/proc/{pid}/comm").read_text() == "landfall\n"), signal.SIGKILL)
job.reach("RESULT")
held, seen = job.outcome(15)
holds(seen) if held else bug(seen)
END
