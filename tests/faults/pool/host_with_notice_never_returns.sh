#!/usr/bin/env bash
# A job with both levels and only --restart has a host that gets SIGTERM, and takes no more logins. The job works on while it tries
# that host, and fails when it has no restart left. By then the folder must have its last save.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(5, listed=5)
job = launch(f"env LANDFALL_JOIN_TIMEOUT=14 landfall run --job-dir job --hosts hosts --restart --max-restarts 1 -- {BOTH_LEVELS}")
expect(lambda: "took 12" in text(), "work after the first save")
refuse_logins(3)
tell_to_end(3)
expect(lambda: "as planned" in text(), "the departure")
step = max(map(int, re.findall(r"took (\d+)", text())))
expect(lambda: job.poll() is not None, "the job's end", 60)
step = max(step, *map(int, re.findall(r"saved (\d+)", text())))
restored = step_in_the_folder()
if job.returncode == 0 or restored < step:
    bug(f"the job gave {job.returncode}, and the folder has step {restored} and not {step}: {said()}")
holds(f"the folder has step {restored}; " + "; ".join(said()))
END
