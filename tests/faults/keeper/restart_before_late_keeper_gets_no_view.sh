#!/usr/bin/env bash
# A model-made test of replacing.md, "any rank can be replaced". Rank 0 of two crashes and is restarted, and only then does the
# job's first keeper start. Both must get a view. CONTROL=1: it is rank 1 that crashes.
# Known issue: no view came
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(2, folder=True, LANDFALL_PEER_TIMEOUT="2s")
ranks = job.start()
victim = int(CONTROL)
ranks[victim].kill()
ranks[victim] = job.rank(victim, LANDFALL_RESTARTED=1)
need(ranks[victim].result("joined", 30).startswith("ok"), "the restart did not join")
job.keeper()
if not any(all_ok(together(ranks, "view", 30)) for _ in range(3)):
    bug("no view came in three requests, although the keeper hears every rank")
holds("both ranks got a view")
END
