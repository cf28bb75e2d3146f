#!/usr/bin/env bash
# A model-made test of V1, V6 and V7. The keeper has a host of its own. Rank 2 is restarted just as ranks 0 and 1 lose that keeper.
# Its join must not return, since they can go on with another, as they then do. CONTROL=1: they keep the keeper until the join
# has returned, and fall silent at once. The replacement must then go on alone.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3, keepers=2, LANDFALL_PEER_TIMEOUT="2s", LANDFALL_JOIN_TIMEOUT="40s")
first, second = job.keeper_hosts
job.keeper(first)
ranks = job.start()
must(ranks, "view")
must(ranks, "commit 1")
ranks[2].kill()
must(ranks[:2], "view")
if not CONTROL:
    partition(job.hosts, [job.hosts[2], first])
ranks[2] = job.rank(2, LANDFALL_RESTARTED=1)
joined = ranks[2].result("joined", 20 if CONTROL else 3)
if joined.startswith("ok"):
    ranks[0].stop()
    ranks[1].stop()
    partition(hosts[2:])
    if not any((view := ranks[2].do("view")).startswith("ok") for _ in range(3)):
        bug(f"the replacement has joined, but gets no view: {view[:60]}")
    holds(f"the replacement went on alone: {view}")
need(joined == "pending" and not CONTROL, f"the restart got {joined}")
partition(job.hosts[:2] + [second], [job.hosts[2], first])
job.keeper(second)
need(any(all_ok(together(ranks[:2], "commit 2")) for _ in range(8)), "the second keeper did not take over")
partition()
joined = ranks[2].result("joined", 20)
views = together(ranks, "view")
if not all(view.endswith(" 0,1,2 2") for view in views):
    bug(f"once all was healed, the join gave '{joined[:60]}' and the views are {[view[:40] for view in views]}")
holds(f"the join waited, and the job went on: {views[2]}")
END
