#!/usr/bin/env bash
# A model-made test of V6 and V7. The keeper has a host of its own. Rank 2 is replaced, and the hosts of ranks 0 and 1 fall
# silent before they have reported that entry. It must go on alone. CONTROL=1: they report it first.
# Known issue: the replacement gets no view
source "$(dirname "$0")/../keeper/lib.sh"
scenario <<'END'
job = Job(3, folder=True, LANDFALL_PEER_TIMEOUT="2s")
job.keeper()
ranks = job.start()
must(ranks, "view")
must(ranks, "commit 1")
ranks[2].kill()
sleep(1.5)
must(ranks[:2], "view")
if not CONTROL:
    partition(hosts[:3], hosts[2:])
ranks[2] = job.rank(2, LANDFALL_RESTARTED=1)
need(ranks[2].result("joined", 10).startswith("ok"), "the replacement did not join")
if CONTROL:
    sleep(1.5)
ranks[0].stop()
ranks[1].stop()
partition(hosts[2:])
for _ in range(2):
    view = together(ranks[2:], "view", 12)[0]
    if view.startswith("ok"):
        holds(f"the job went on: {view}")
job.landfall(hosts[3], "retire", "--ranks", "0,1", "--dead")
bug(f"the replacement gets no view: {view[:60]}. After --dead: {ranks[2].do('view')[:60]}")
END
