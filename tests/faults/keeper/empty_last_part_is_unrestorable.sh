#!/usr/bin/env bash
# K1, K3. At step 3 the highest of three parts has no blocks. The next job, with the same loop, must restore the last step that
# was confirmed: 3, or 2 if that save was refused. CONTROL=1: it is the middle part that has none.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build particles
scenario <<'END'
host = Host()
words = ["-n", "3", "--", "./particles", os.path.abspath("run"), "3", "3", "1" if CONTROL else "2"]
first = run("first", host, *words, SUBJECT="survey 12")
until(lambda: first.status() is not None, 30)
need(says(first, "saved step 2"), f"nothing was saved: {first.lines[-3:]}")
step = max(int(line.split()[-1]) for line in said(first, "saved step"))
outcome = says(run("second", host, *words, SUBJECT="survey 12"), "restored|restore failed")
need(outcome, "the second job said nothing")
if not outcome.startswith(f"restored step {step} "):
    bug(f"step {step} was confirmed and took the place of step {step - 1}. In the next job, {outcome}")
holds(f"step {step} was confirmed, and the next job {outcome}")
END
