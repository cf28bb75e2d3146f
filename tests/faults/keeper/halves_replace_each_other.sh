#!/usr/bin/env bash
# A job with no keeper is cut in half, and each half has a copy of the folder. Only the half with rank 0 may replace the other.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build closed_ranks_stall_new_keeper/rank
scenario <<'END'
job = Job(2, folder=True)
spares = [Host(), Host()]
ranks = job.start()
sh("cp -a job copy")
partition([ranks[0], spares[1]], [ranks[1], spares[0]])
new = [job.rank(rank, spares[rank], LANDFALL_RESTARTED=1, LANDFALL_JOIN_TIMEOUT=8, LANDFALL_JOB_DIR=os.path.abspath(folder))
       for rank, folder in enumerate(("copy", "job"))]
joined = [rank.result("joined", 30) for rank in new]
if "only a majority" not in joined[0] or not joined[1].startswith("ok"):
    bug(f"the replacements for ranks 0 and 1 got {[answer[:80] for answer in joined]}")
holds("only rank 0's half replaced the other")
END
