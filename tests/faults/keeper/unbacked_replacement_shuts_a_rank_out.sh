#!/usr/bin/env bash
# A model-made test. Rank 4 is restarted twice just as a cut leaves it with the keeper and rank 0, so neither entry is ever backed.
# Another keeper takes over. Once the cut has healed, a new process for rank 4 must get in. CONTROL=1: no restart in the cut.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(5, keepers=2)
first, second = job.keeper_hosts
old = job.keeper(first)
ranks = job.start()
must(ranks, "view")
must(ranks, "commit 1")
job.keeper(second)
last = ranks.pop()
partition([ranks[0], last, first], [*ranks[1:], second])
ranks[1].post("commit 2")
for _ in range(0 if CONTROL else 2):
    last.kill()
    last = job.rank(4, LANDFALL_RESTARTED=1)
    sleep(0.5)
last.kill()
sleep(5.5)
old.kill()
partition()
sleep(3)
ranks.append(job.rank(4, LANDFALL_RESTARTED=1))
joined = ranks[4].result("joined", 15)
if not joined.startswith("ok"):
    bug(f"the restart's join gave {joined}")
views = together(ranks, "view", 20)
if not all(view.startswith("ok") and view.split()[2] == "0,1,2,3,4" for view in views):
    bug(f"next_view gave {[view[:60] for view in views]}")
holds("all five are members")
END
