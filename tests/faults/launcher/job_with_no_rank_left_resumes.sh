#!/usr/bin/env bash
# Under --restart, all eight ranks on four hosts are killed, at once and later one after the other. With a checkpoint folder the job
# must resume each time, lose no confirmed save, and give the right answer. In memory it must fail, and not start afresh.
source "$(dirname "$0")/../harness/ssh.sh"
on_hosts <<'END'
make_hosts()
def kill_all(pause):
    for pid in sh("pgrep -x wave").split():
        with contextlib.suppress(ProcessLookupError):
            os.kill(int(pid), signal.SIGKILL)
        time.sleep(pause)

job = Job("--restart --max-restarts 30", WAVE_STEPS=150, WAVE_FOLDER=folder / "saves")
for step, pause in (20, 0), (80, 0.01):
    job.reach(f"saved {step}")
    kill_all(pause)
held, seen = job.outcome(60)
if not held or "resuming from the checkpoint folder" not in job.text():
    bug(seen)
job = Job("--restart --max-restarts 1", "few.log", WAVE_STEPS=60, WAVE_FOLDER=folder / "few")
job.reach("saved 20")
kill_all(0.01)
if not job.outcome(60)[0]:
    bug(f"with one restart, {job.outcome(0)[1]}")
job = Job("--restart", "memory.log", WAVE_STEPS=150)
job.reach("saved 20")
kill_all(0)
if not job.wait(90) or "resuming" in job.text() or job.mistakes():
    bug(f"in memory, {job.outcome(0)[1]}")
holds(seen)
END
