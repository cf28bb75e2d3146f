#!/usr/bin/env bash
# A model-made test. A job with both levels has shrunk to one rank, whose host gets SIGTERM. The folder must get the last step.
# CONTROL: two ranks are left, and both hosts get it.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(4, listed=3)
job = launch(f"landfall run --job-dir job --hosts hosts --min-ranks 1 -- {BOTH_LEVELS}")
expect_work_on(range(3))
left = [0, 1] if CONTROL else [0]
succeed(begin("drain", range(len(left), 3)))
steps_before = text().count("took")
expect(lambda: text().count("took") > steps_before + 25, "more work")
for host in left:
    tell_to_end(host)
expect(lambda: job.poll() is not None, "the job's end", 60)
step, restored = max(map(int, re.findall(r"took (\d+)", text()))), step_in_the_folder()
if job.returncode == 0 or restored < step:
    bug(f"the job gave {job.returncode}, and the folder has step {restored} and not {step}: {said()}")
holds(f"step {restored} is in the folder")
END
