#!/usr/bin/env bash
# V5. Rank 2 commits 5, which enters the log, and is cut off before it hears so. The others go on from commit 5 for
# two more views. When it reaches the keeper again, its commit must not fail with revoked and not_delivered.
# CONTROL=1: they go on for one view.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3)
keeper = job.keeper()
ranks = job.start()
must(ranks, "view")
late = ranks[2]
sleep(0.5)
keeper.stop()
commit = late.post("commit 5")
sleep(0.1)
late.stop()
keeper.resume()
sleep(0.3)
partition(ranks[:2] + [keeper], [late])
together(ranks[:2], "wait", 12)
need(must(ranks[:2], "view", 25)[0] == "ok 2 0,1 5", "the commit of rank 2 did not enter the log")
must(ranks[:2], "commit 6")
if not CONTROL:
    must(ranks[:2], "view")
sleep(3)  # The keeper's calls about the retirement are over.
partition(ranks[:2] + [keeper], [late, keeper])
late.resume()
answer = late.result(commit, 20)
if answer.startswith("revoked") or "not_delivered" in answer or answer == "pending":
    bug(f"view 2 began from commit 5, which only rank 2 made, but rank 2 was told: {answer}")
holds(f"rank 2 was told: {answer[:80]}")
END
