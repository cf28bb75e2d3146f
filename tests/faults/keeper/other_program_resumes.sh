#!/usr/bin/env bash
# K3, K4. One program confirms step 3, with a folder and the default subject. Another program is then given that folder. It must
# not get those blocks as its own, nor delete them. Refusing a folder without a subject is fine. CONTROL=1: each sets a subject.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build ../checkpoints/saver
build particles
scenario <<'END'
host, folder = Host(), os.path.abspath("run")
def saver(*more):
    job = run("saver", host, "-n", "2", "--", "./saver", f"folder={folder}", "subject=" + ("saver" if CONTROL else ""), *more)
    until(lambda: job.status() is not None, 30)
    return job
first = saver("to=3")
if not says(first, "saved step 3"):
    need(not CONTROL and said(first, "subject"), f"nothing was saved: {first.lines[-3:]}")
    holds(f"refused: {said(first, 'subject')[0]}")
other = run("other", host, "-n", "2", "--", "./particles", folder, "5", FINISH="1", SUBJECT="particles" if CONTROL else "")
got = says(other, "restored|restore failed")
until(lambda: other.status() is not None, 30)
outcome = says(saver(), "restored|restore failed")
need(got and outcome, "a job said nothing")
if got.startswith("restored step") or outcome != "restored step 3":
    bug(f"another program {got} and exited with {other.status()}. The program that had confirmed step 3 then {outcome}")
holds(f"the first program {outcome}. For the other, {got}")
END
