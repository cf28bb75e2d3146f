#!/usr/bin/env bash
# Ranks 0 and 1 of three are replaced in turn while they still run, in a job without views. Later both crash
# together. Their first processes have long been fenced out, and must not count against the next two.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build closed_ranks_stall_new_keeper/rank
scenario <<'END'
for has_a_keeper in (False, True):
    job = Job(3, folder=not has_a_keeper)
    if has_a_keeper:
        job.keeper(None, "--ignore-crashes")
    ranks = job.start()
    for rank in (0, 1):
        ranks[rank] = job.rank(rank, Host(), LANDFALL_RESTARTED=1)
        need(all_ok([ranks[rank].result("joined", 20)]), f"rank {rank} was not replaced while it ran")
    for crashed in ranks[:2]:
        crashed.kill()
    new = [job.rank(rank, ranks[rank].host, LANDFALL_RESTARTED=1, LANDFALL_JOIN_TIMEOUT=15) for rank in (0, 1)]
    joined = [rank.result("joined", 20) for rank in new]
    if not all_ok(joined):
        bug(f"{'with' if has_a_keeper else 'without'} a keeper, the two did not join: {joined}")
holds("both joined, with a keeper and without")
END
