#!/usr/bin/env bash
# A model-made test of V11 and I3. Rank 2 crashes. The host of the keeper is suspended, and the job goes on with a second
# keeper. The first wakes, and rank 2 is restarted. It must join the next view. CONTROL=1: the first keeper never wakes.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3, keepers=2, LANDFALL_PEER_TIMEOUT="2s")
old = job.keeper()
ranks = job.start()
must(ranks, "view")
ranks[2].kill()
must(ranks[:2], "view")
must(ranks[:2], "commit 1")
old.stop()
job.keeper(job.keeper_hosts[1])
partition(job.hosts + job.keeper_hosts[1:])
need(any(all_ok(together(ranks[:2], "commit 2")) for _ in range(8)), "the second keeper did not take over")
partition()
old.kill() if CONTROL else old.resume()
sleep(5)
ranks[2] = job.rank(2, LANDFALL_RESTARTED=1)
joined = ranks[2].result("joined", 15)
need(joined.startswith("ok"), f"the restart got {joined}")
views = together(ranks, "view", 8)
if not all_ok(views):
    bug(f"the old keeper let it in: its join returned, and the views are {[view[:50] for view in views]}")
holds(f"the job went on: {views[2]}")
END
