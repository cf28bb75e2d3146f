#!/usr/bin/env bash
# A model-made test of replacing.md, "any rank can be replaced". The keeper starts after the two ranks. Rank 0 crashes before the first
# view, and is restarted on its own host through that keeper. Both must get a view. CONTROL=1: it is rank 1 that crashes.
# Known issue: no view came
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(2, folder=True, LANDFALL_PEER_TIMEOUT="2s")
ranks = job.start()
job.keeper()
victim = int(CONTROL)
ranks[victim].kill()
ranks[victim] = job.rank(victim, LANDFALL_RESTARTED=1)
need(ranks[victim].result("joined", 30).startswith("ok"), "the restart did not join")
if not any(all_ok(together(ranks, "view", 30)) for _ in range(3)):
    bug("no view came in three requests, although the keeper hears every rank")
holds("both ranks got a view")
END
