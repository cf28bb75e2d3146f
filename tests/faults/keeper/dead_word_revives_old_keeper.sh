#!/usr/bin/env bash
# A model-made test of V1 and V5. The keeper's host is cut off. The other ranks commit with a second keeper, and die, as the
# operator truly tells the first. Rank 0 must get no view. CONTROL=1: they die at the cut, the operator states their last
# commit, and rank 0 must go on.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3, LANDFALL_PEER_TIMEOUT="2s")
job.env["LANDFALL_KEEPER"] = f"{job.hosts[0].address}:7100," + job.env["LANDFALL_KEEPER"]
job.keeper(job.hosts[0])
ranks = job.start()
must(ranks, "view")
must(ranks, "commit 1")
def go_on(some: list[Process], tries: int) -> bool:
    return any(all_ok(together(some, "view")) for _ in range(tries))
partition(hosts[1:])
if not CONTROL:
    job.keeper()
    need(go_on(ranks[1:], 6), "the others did not go on")
    must(ranks[1:], "commit 2")
for rank in ranks[1:]:
    rank.kill()
need(not go_on(ranks[:1], 1), "rank 0 went on by itself")
job.landfall(job.hosts[0], "retire", "--ranks", "1,2", "--dead", *(["--last-commit", "1"] if CONTROL else []))
if go_on(ranks[:1], 2) != CONTROL:
    bug("rank 0 got no view" if CONTROL else "rank 0 went on from an older commit")
holds("rank 0 went on" if CONTROL else "rank 0 got no view")
END
