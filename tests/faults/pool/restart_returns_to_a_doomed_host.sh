#!/usr/bin/env bash
# A model-made test. A job with both levels and only --restart has a host that gets SIGTERM, as from a cloud. That takes logins until it
# is switched off, two seconds of work later. When the job has failed for lack of it, the folder must have the last step.
# CONTROL: it takes no logins.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(5, listed=5)
os.environ |= {"LANDFALL_JOIN_TIMEOUT": "14", "LANDFALL_PEER_TIMEOUT": "3"}
job = launch(f"landfall run --job-dir job --hosts hosts --restart --max-restarts 1 -- {BOTH_LEVELS}")
expect(lambda: "took 12" in text(), "work after the first save")
if CONTROL:
    refuse_logins(3)
tell_to_end(3)
expect(lambda: "as planned" in text(), "the departure")
steps_before = text().count("took")
expect(lambda: text().count("took") > steps_before + 30 or job.poll() is not None, "more work", 60)
power_off(3)
expect(lambda: job.poll() is not None, "the job's end", 60)
step, restored = max(map(int, re.findall(r"took (\d+)", text()))), step_in_the_folder()
if job.returncode == 0 or restored < step:
    bug(f"the job gave {job.returncode}, and the folder has step {restored} and not {step}: {said()}")
holds(f"step {restored} is in the folder")
END
