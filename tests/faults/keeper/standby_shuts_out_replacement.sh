#!/usr/bin/env bash
# A model-made test of V11 and I3. The job works with the second keeper of LANDFALL_KEEPER. A keeper is started at the first
# address too. Rank 2 crashes and is restarted, and must join the next view. CONTROL=1: no keeper at the first address.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3, keepers=2, LANDFALL_JOIN_TIMEOUT="10s")
job.keeper(job.keeper_hosts[1])
ranks = job.start()
must(ranks, "view")
if not CONTROL:
    job.keeper()
sleep(1.5)
ranks[2].kill()
must(ranks[:2], "view")
ranks[2] = job.rank(2, LANDFALL_RESTARTED=1)
joined = ranks[2].result("joined", 15)
views = together(ranks, "view", 12)
if not all_ok(views):
    bug(f"the restart gets no view: join gave '{joined[:150]}', and the views are {[view[:30] for view in views]}")
holds(f"the job went on: {views[2]}")
END
