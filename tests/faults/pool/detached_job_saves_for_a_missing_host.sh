#!/usr/bin/env bash
# A detached job with only --restart has SIGTERM on its supervisor's host, which has two ranks, takes logins and never reboots. The
# next supervisor must start nothing there, and the folder must get the last step when it gives the host up, which it does
# by the launcher's timeout.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_hosts()
sh(f"LANDFALL_JOIN_TIMEOUT=14 landfall run --detach --job-dir job --hosts hosts -n 6 --restart -- {BOTH_LEVELS}")
job = launch("landfall attach job")
expect(lambda: "took 12" in text(), "work after the first save")
tell_to_end(0)
expect(lambda: job.poll() is not None, "the job's end", 60)
step, restored = max(map(int, re.findall(r"took (\d+)", text()))), step_in_the_folder()
if job.returncode == 0 or restored < step or "0.1@0" in text():
    bug(f"the job gave {job.returncode}, and the folder has step {restored} of {step}: {said()}")
holds(f"step {restored} is in the folder; " + "; ".join(said()))
END
