#!/usr/bin/env bash
# The Slurm recipe runs a job that prints a line for each step. It is requeued, and resumes. Each step's line must be in the output.
source "$(dirname "$0")/../harness/tellers.sh"
under_slurm 2 <<'END'
sbatch(2, "out", "NAMES_STEPS=1")
need(take_steps(20), "no work")
sh("scontrol requeue 1")
need(within(40, lambda: "PENDING" in sh("squeue --noheader --format=%T")), "it was not requeued")
time.sleep(3)  # Slurm would wait two minutes, and refuses a start within the same second.
sh("scontrol update job=1 StartTime=now")
need(take_steps(seconds=90), "it has not resumed")
end()
need(within(30, lambda: "JobState=COMPLETED" in sh("scontrol show job 1")), "it has not succeeded")
lost = [step for step in range(1, int(read("finished")) + 1) if f"0: step {step}\n" not in read("out")]
bug(f"the lines of {len(lost)} steps are lost") if lost else holds("each step has its line")
END
