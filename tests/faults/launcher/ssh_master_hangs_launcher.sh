#!/usr/bin/env bash
# ssh shares a connection that the user opened earlier, and that host loses power after the final commit. The launcher must end,
# and fail the job, since that host's ranks had not exited.
source "$(dirname "$0")/../harness/ssh.sh"
on_hosts <<'END'
make_hosts()
configure_ssh("ControlMaster auto", f"ControlPath {folder}/m-%h", "ControlPersist 150")
if not CONTROL:
    sh(f"ssh {address(1)} true </dev/null >/dev/null 2>&1")
job = Job("--restart --min-ranks 2", WAVE_STEPS=20, WAVE_LINGER_US=1500000)
job.reach("finished")
time.sleep(0.3)
power_off(1)
_, seen = job.outcome(75)
held = job.wait(0) == 255 and "RESULT" in job.text() and not job.mistakes()
holds(seen) if held else bug(seen)
END
