#!/usr/bin/env bash
# A job without views is cut in half. The half that has the keeper goes on, and the other stops.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build closed_ranks_stall_new_keeper/rank
scenario <<'END'
job = Job(4)
job.keeper()
ranks = job.start()
partition(ranks[2:] + job.keeper_hosts, ranks[:2])
waiting = ranks[3].post("receive 2 1")
sleep(12)
keys = [ranks[0].post("send 1 1"), ranks[1].post("receive 0 1"), ranks[2].post("send 3 1"), waiting]
results = [rank.result(key, 10) for rank, key in zip(ranks, keys)]
if [result.split()[0] for result in results] != ["peer_lost", "peer_lost", "ok", "ok"]:
    bug(f"the ranks got {[result[:60] for result in results]}")
holds("only the keeper's half went on")
END
