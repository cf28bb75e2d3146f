#!/usr/bin/env bash
# A model-made test of V14. The keeper starts after the ranks of a job without views. Rank 2 aborts while it reaches only the
# keeper, which must end the others. CONTROL=1: the keeper starts first.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3, folder=True, LANDFALL_JOIN_TIMEOUT="8s")
if CONTROL:
    job.keeper()
ranks = job.start()
if not CONTROL:
    job.keeper()
partition(ranks[:2] + job.keeper_hosts, ranks[2:] + job.keeper_hosts)
need(ranks.pop().do("abort 7") == "exited 7", "rank 2 did not abort")
partition()
joined = job.rank(2, LANDFALL_RESTARTED=1).result("joined", 30)
if not until(lambda: all(rank.status() == 7 for rank in ranks), 5):
    bug(f"the others run on after the abort, and a restart gave '{joined[:90]}'")
holds("the others exited with 7")
END
