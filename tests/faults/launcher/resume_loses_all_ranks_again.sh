#!/usr/bin/env bash
# All eight ranks are killed three times: at work, before the resume has joined, and before its first view. Each time must cost
# one restart, and the job must give the right answer.
source "$(dirname "$0")/../harness/ssh.sh"
on_hosts <<'END'
make_hosts()
def resumed_ranks():
    return int(sh("for pid in $(pgrep -x wave); do grep -ls STAGE=resumed /proc/$pid/environ || true; done | wc -l"))

def kill_all_after(words, count):
    end = time.monotonic() + 20
    while job.text().count(words) < count or ("saved" not in words and resumed_ranks() != 8):
        if time.monotonic() > end or job.wait(0.03) is not None:
            bug(job.outcome(0)[1])
    sh("kill -s KILL $(pgrep -x wave)")

job = Job("--restart --max-restarts 3", WAVE_STEPS=60, WAVE_FOLDER=folder / "saves")
job.reach("saved 20")
sh("touch hold-join hold-view")
kill_all_after("saved 20", 1)
kill_all_after("resuming from", 1)
sh("rm hold-join")
kill_all_after("held before", 8)
sh("rm hold-view")
held, seen = job.outcome(60)
holds(seen) if held else bug(seen)
END
