#!/usr/bin/env bash
# K1, K3, K4. Two jobs with different subjects are started with one folder, before either has saved. Survey 12 confirms step 2.
# Survey 13 then saves and finishes. Survey 12 is killed and started again, and must resume from the step that it confirmed.
# Either job may be refused the folder instead. CONTROL=1: survey 13 starts after survey 12 has saved.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build ../checkpoints/saver
scenario <<'END'
host = Host()
def survey(number, *more):
    return run(f"survey {number}", host, "-n", "2", "--", "./saver", "folder=" + os.path.abspath("run"), f"subject=survey {number}", *more)
touch("ours.1", "ours.end", "theirs.1")
ours = survey(12, "to=2", "hold=ours")
need(says(ours, "waits before 1"), f"survey 12 did not start: {ours.lines[-3:]}")
if not CONTROL:
    theirs = survey(13, "to=2", "hold=theirs", "finish=1")
    says(theirs, "waits before 1")
os.remove("ours.1")
says(ours, "waits before end")
if not said(ours, "saved step 2"):
    need(not CONTROL and said(ours, "failed: bad_checkpoint") and not said(ours, "saved step"), f"nothing was saved: {ours.lines[-3:]}")
    holds(said(ours, "failed")[0])
os.remove("theirs.1")
if CONTROL:
    theirs = survey(13, "to=2", "finish=1")
until(lambda: theirs.status() is not None, 30)
kill_job(ours)
outcome = says(survey(12), "restored|restore failed")
if outcome != "restored step 2":
    bug(f"survey 12 confirmed step 2, and survey 13 ran beside it and exited with {theirs.status()}. Started again, survey 12 {outcome}")
holds(f"survey 13 exited with {theirs.status()}, and survey 12 {outcome}")
END
