#!/usr/bin/env bash
# The launcher's host loses power. 45 s later, a new job on the same hosts must resume from the folder.
source "$(dirname "$0")/../harness/ssh.sh"
on_hosts <<'END'
make_hosts()
job = Job("--restart", WAVE_STEPS=600, WAVE_NAP_US=300000, WAVE_FOLDER=folder / "saves")
job.reach("saved")
if not CONTROL:
    sh(f"ip addr del {LAUNCHER}/24 dev br0; ip addr add 198.18.7.251/24 dev br0")
job.process.kill()
time.sleep(3 if CONTROL else 45)
left = running_ranks()
second = Job("--restart", "second.log", WAVE_STEPS=600, WAVE_NAP_US=0, WAVE_FOLDER=folder / "saves")
held, seen = second.outcome(50)
seen = f"{left} ranks of the first job still ran; for the second {seen}"
holds(seen) if held and "restored state 1" in second.text() else bug(seen)
END
