#!/usr/bin/env bash
# A cut leaves the keeper with two ranks of five, for 20 s and more. It must retire nobody, and say why. When the cut heals, all
# five get the next view, with the last commit.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build closed_ranks_stall_new_keeper/rank
scenario <<'END'
job = Job(5)
job.keeper()
ranks = job.start()
must(ranks, "view")
must(ranks[:1], "commit 7")
partition(ranks[:2] + job.keeper_hosts, ranks[2:])
views = next_view(ranks[:2], 20)
if not all(view.startswith("no_keeper") and "only a majority" in view for view in views):
    bug(f"the smaller side got {[view[:80] for view in views]}")
partition()
keys = [rank.post("view") for rank in ranks]
def outcome(rank, key):
    view = rank.result(key, 30)
    return rank.do("view", 30) if view.startswith("no_keeper") else view
views = [outcome(rank, key) for rank, key in zip(ranks, keys)]
if set(views) != {"ok 2 0,1,2,3,4 7"}:
    bug(f"after the cut, the ranks got {[view[:80] for view in views]}")
holds("nobody was retired, and all went on from commit 7")
END
