#!/usr/bin/env bash
# K1, K3. A job has confirmed step 2 and runs on. It is submitted a second time, and that run resumes and saves step 3. Then a rank of
# the first run is killed. The first run must restore step 2, unless one of the two was refused the folder or told that it had lost it.
# CONTROL=1: there is no second run.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build ../checkpoints/saver
scenario <<'END'
host = Host()
words = ["./saver", "folder=" + os.path.abspath("run"), "subject=survey 12"]
touch("hold.end")
first = run("first", host, "-n", "2", "--restart", "--", *words, "to=2", "hold=hold")
need(says(first, "waits before end") and said(first, "saved step 2"), f"nothing was saved: {first.lines[-3:]}")
if not CONTROL:
    second = run("second", host, "-n", "2", "--", *words, "to=3")
    need(until(lambda: second.status() is not None, 40), "the second run did not end")
victim = pid_of(first, 1)
first.lines.clear()
kill_all([victim])
outcome = says(first, "restored|restore failed: bad_checkpoint", 30)
if re.search("(another|later|newer) (run|job)", outcome) and not CONTROL:
    holds(f"the first run was told: {outcome}")
if outcome != "restored step 2":
    bug(f"the second run {(said(second, 'saved step|failed') or ['saved nothing'])[0] if not CONTROL else 'was left out'}. When the first lost a rank, {outcome or first.lines[-1:]}")
holds(f"the first run {outcome}")
END
