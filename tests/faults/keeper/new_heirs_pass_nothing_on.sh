#!/usr/bin/env bash
# K1: a model-made test. Ranks 2 and 3 of four are killed and restarted. Rank 0 closes in the view that they join, while
# their first `restore` is pending (control: after it). Then they close too, in turn. Rank 1 must restore the checkpoint.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build pause_before_a_cut_turns_the_blame/rank
scenario <<'END'
job = Job(4, folder=True)
job.keeper()
ranks = job.start()
for call in ("view", "restore", "save 1"): must(ranks, call)
for n in (2, 3):
    ranks[n].kill()
    ranks[n] = job.rank(n, LANDFALL_RESTARTED=1)
    need(all_ok([ranks[n].result("joined", 20)]), "a replacement did not join")
must(ranks, "view")
if CONTROL:
    must(ranks, "restore")
else:
    need(together(ranks[1:], "restore", 1) == ["pending"] * 3, "a restore did not wait")
for n in (0, 2, 3): must([ranks[n]], "close")
must([ranks[1]], "view")
answer = ranks[1].do("restore")
if answer != "ok 1":
    bug(f"three members closed one after another, and restore gave {answer}")
holds("the checkpoint outlived three closes")
END
