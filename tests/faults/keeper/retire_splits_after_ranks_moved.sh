#!/usr/bin/env bash
# A model-made test of V1, V5 and V6. The host of the keeper and rank 0 is cut off. Ranks 1 and 2 go on with a second keeper,
# and then crash in turn and move. Rank 0 reaches their old hosts again, but not their new ones. There, `landfall retire`
# without --dead must be refused. CONTROL=1: the old hosts stay silent.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3, keepers=3, LANDFALL_PEER_TIMEOUT="2s")
job.env["LANDFALL_KEEPER"] = f"{hosts[0].address}:7100,{hosts[3].address}:7100"
job.keeper(hosts[0])
ranks = job.start()
must(ranks, "view")
must(ranks, "commit 1")
partition(hosts[1:])
job.keeper()
need(any(all_ok(together(ranks[1:], "view")) for _ in range(5)), "the second keeper gave no view")
for rank in 1, 2:
    ranks[rank].kill()
    job.hosts[rank] = hosts[rank + 3]
    sh("cat >moved", "".join(host.address + "\n" for host in job.hosts))
    ranks[rank] = job.rank(rank, LANDFALL_RESTARTED=1, LANDFALL_HOSTS="moved")
    need(ranks[rank].result("joined", 15).startswith("ok"), "a replacement did not join")
    views = must(ranks[1:], "view")
must(ranks[1:], "commit 2")
partition(hosts[:1] if CONTROL else hosts[:3], hosts[3:])
job.landfall(hosts[0], "retire", "--ranks", "1,2")
other = ranks[0].do("view")
if all_ok([other, ranks[0].do("commit 7"), *together(ranks[1:], "commit 3")]):
    bug(f"both sides commit, in '{views[0][3:]}' and '{other[3:]}' (number, members, commit)")
holds(f"rank 0 got {other[:30]}")
END
