#!/usr/bin/env bash
# A model-made test of joining.md, "a rank that comes to a stage early waits there for the others". Under `landfall keeper`,
# stage two starts without rank 1. That rank is the first to come to stage three, and the others come 30 s later, well within
# `join_timeout`. It must join them. CONTROL=1: rank 1 comes to stage two as well.
# Known issue: rank 1 came in time, and was thrown out: .*retired, while this one was joining
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3, folder=True, LANDFALL_STAGE="1")
job.keeper()
ranks = job.start()
must(ranks, "view")
ranks.pop(1).kill()
def end_stage():
    for call in ("view", "close"): must(ranks, call, 30)
    need(until(lambda: all(rank.status() == 0 for rank in ranks), 30), "the stage did not end")
end_stage()
ranks = [job.rank(n, LANDFALL_STAGE=2, LANDFALL_JOIN_TIMEOUT="10s") for n in ((0, 1, 2) if CONTROL else (0, 2))]
need(all_ok(rank.result("joined", 40) for rank in ranks), "stage two did not start")
end_stage()
back = job.rank(1, LANDFALL_STAGE=3, LANDFALL_JOIN_TIMEOUT="120s")
# Only the bug ends this wait early, after about 4 s.
if (answer := back.result("joined", 30)) == "pending":
    for n in 0, 2: job.rank(n, LANDFALL_STAGE=3, LANDFALL_JOIN_TIMEOUT="120s")
    answer = back.result("joined", 40)
if not answer.startswith("ok"):
    bug(f"rank 1 came in time, and was thrown out: {answer[:150]}")
holds("rank 1 joined stage three")
END
