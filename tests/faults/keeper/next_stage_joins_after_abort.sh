#!/usr/bin/env bash
# A model-made test of V14, "allows no restart or join". A rank aborts while the keeper is down, and all ranks exit. The next
# keeper finds the abort in the folder, and must let no next stage begin. CONTROL=1: the keeper is killed after the abort.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(2, folder=True, LANDFALL_STAGE="one", LANDFALL_JOIN_TIMEOUT="8s")
keeper = job.keeper()
ranks = job.start()
must(ranks, "view")
if not CONTROL:
    keeper.kill()
ranks[1].post("abort 7")
need(until(lambda: all(rank.status() == 7 for rank in ranks), 15), "the abort did not end the ranks")
keeper.kill()
job.keeper()
ranks = [job.rank(rank, LANDFALL_STAGE="two") for rank in (0, 1)]
if all_ok(joined := [rank.result("joined", 30) for rank in ranks]):
    bug("the next stage joined a job that had been aborted")
holds(f"the next stage got '{joined[0]}'")
END
