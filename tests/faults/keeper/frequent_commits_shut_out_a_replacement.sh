#!/usr/bin/env bash
# A model-made test. The job commits without a pause, and a vacant rank's new process is 40 ms from the keeper. It must get in.
# CONTROL=1: the job makes no commits meanwhile.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3)
job.keeper()
ranks = job.start()
must(ranks, "view")
ranks.pop().kill()
must(ranks, "view")
job.hosts[2].slow_down(0.04)
ranks[0].post(f"commit 1 {1 if CONTROL else 10**7}")
joined = job.rank(2, LANDFALL_RESTARTED=1).result("joined", 15)
if not joined.startswith("ok"):
    bug(f"its join is {joined} after 15 s")
holds("it has joined")
END
