#!/usr/bin/env bash
# A rank is left out, and all others die before the next view. The job resumes from its folder and does all its work, so it must give
# 0. CONTROL: they die after that view has begun.
source "$(dirname "$0")/../harness/ssh.sh"
on_hosts <<'END'
make_hosts()
job = Job("--restart --min-ranks 2 --job-dir job", WAVE_STEPS=100, WAVE_FOLDER=folder / "saves")
job.reach("saved 10")
ranks = {int(Path(f"/proc/{pid}/environ").read_text().split("LANDFALL_RANK=")[1][0]): int(pid) for pid in sh("pgrep -x wave").split()}
if not CONTROL:
    os.kill(ranks[0], signal.SIGSTOP)  # No view begins without it.
sh("landfall retire job --ranks 7 --dead")
job.reach("goes on with 7 ranks")
if CONTROL:
    job.reach("view 2 members")
sh(f"kill -s KILL {' '.join(str(ranks[rank]) for rank in range(7))}")
job.reach("resuming from")
status = job.wait(60)
need("RESULT" in job.text() and answers(job.text()) <= job.truth, "the job has not done its work")
holds("the job gave 0") if status == 0 else bug(f"the job gave {status}: {job.text().splitlines()[-1]}")
END
