#!/usr/bin/env bash
# A job of two ranks with only --restart has SIGTERM on one host, and on the other while it waits for the first to reboot. The folder
# must get the last step.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(4, listed=2)
job = launch(f"landfall run --job-dir job --hosts hosts --restart -- {BOTH_LEVELS}")
expect(lambda: "took 12" in text(), "work after the first save")
tell_to_end(1)
expect(lambda: working_ranks() == 1, "work without that host")
steps_before = text().count("took")
expect(lambda: text().count("took") > steps_before + 12, "more work")
tell_to_end(0)
expect(lambda: job.poll() is not None, "the job's end")
step, restored = max(map(int, re.findall(r"took (\d+)", text()))), step_in_the_folder()
if job.returncode == 0 or restored < step:
    bug(f"the job gave {job.returncode}, and the folder has step {restored} and not {step}: {said()}")
holds(f"step {restored} is in the folder; " + "; ".join(said()))
END
