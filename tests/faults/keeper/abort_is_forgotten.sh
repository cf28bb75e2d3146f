#!/usr/bin/env bash
# A model-made test of V14. Rank 2 aborts while the keeper is down and the others are out of its reach. The next keeper must
# end them too, and let no restart in. CONTROL=1: the keeper runs, and rank 2 reaches it.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3, folder=True)
keeper = job.keeper()
ranks = job.start()
must(ranks, "view")
must(ranks, "commit 1")
if not CONTROL:
    keeper.kill()
    partition(ranks[:2] + job.keeper_hosts)
need(ranks.pop().do("abort 7") == "exited 7", "rank 2 did not abort")
partition()
if not CONTROL:
    job.keeper()
again = job.rank(2, LANDFALL_RESTARTED=1)
views = together(ranks, "view", 40)
joined = again.result("joined", 40)
if views != ["exited 7"] * 2 or "aborted" not in joined:
    bug(f"after the abort, the others gave {views}, and a restart '{joined}'")
holds("the others exited with 7, and the restart was refused")
END
