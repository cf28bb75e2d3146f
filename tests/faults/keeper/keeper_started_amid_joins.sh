#!/usr/bin/env bash
# A model-made test of I3. The keeper of a job without views starts after rank 1's `join` has returned, and before the others'.
# Later rank 1 crashes, and its restart must join. CONTROL=1: the keeper starts once all have returned.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3, folder=True)
first, last = job.rank(0), job.rank(2)
need(until(lambda: os.path.exists("job/rank-0") and os.path.exists("job/rank-2"), 20), "the ranks did not start")
sleep(1.5)
last.stop()
quick = job.rank(1)
need(quick.result("joined", 20).startswith("ok"), "rank 1 did not join first")
if not CONTROL:
    job.keeper()
last.resume()
need(all_ok(rank.result("joined", 20) for rank in (first, last)), "the others did not join")
if CONTROL:
    job.keeper()
quick.kill()
joined = job.rank(1, LANDFALL_RESTARTED=1, LANDFALL_JOIN_TIMEOUT="12s").result("joined", 30)
if not joined.startswith("ok"):
    bug(f"the restart is shut out: {joined[:52]} ... {joined[-31:]}")
holds("the restart joined")
END
