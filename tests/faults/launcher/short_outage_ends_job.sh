#!/usr/bin/env bash
# The launcher's host is cut off for 20 s, where running.md gives it 30 s. No rank may fail.
source "$(dirname "$0")/../harness/ssh.sh"
on_hosts <<'END'
make_hosts()
job = Job("--restart --min-ranks 2 --spare-hosts 1", WAVE_STEPS=170, WAVE_NAP_US=200000, WAVE_SAVE=170, WAVE_QUIET=1)
job.reach("restored")
time.sleep(3)
if not CONTROL:
    cut_launcher()
    time.sleep(20)
    heal_launcher()
held, seen = job.outcome(60)
holds(seen) if held and "view 2" not in job.text() else bug(seen)
END
