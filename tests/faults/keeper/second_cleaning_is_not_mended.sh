#!/usr/bin/env bash
# A model-made test of V11 and I3. A cleaner twice removes the two oldest entries of the log, beside a running keeper, which must
# put them back. Then rank 2 crashes and is restarted. CONTROL=1: the cleaner comes once.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
import os
job = Job(3, folder=True, LANDFALL_JOIN_TIMEOUT="6s")
job.keeper()
ranks = job.start()
must(ranks, "view")
for number in range(1, 6):
    sleep(0.05)
    must(ranks, f"commit {number}")
for _ in range(1 if CONTROL else 2):
    sh("rm $(ls -tr job/log-* | head -n 2)")
    sleep(1.5)
missing = [index for index in range(7) if not os.path.exists(f"job/log-{index}")]
ranks[2].kill()
ranks[2] = job.rank(2, LANDFALL_RESTARTED=1)
joined = ranks[2].result("joined", 15)
if not joined.startswith("ok"):
    bug(f"the folder still lacks entries {missing}, and the restart got: {joined[:100]}")
holds(f"the job went on: {must(ranks, 'view')[2]}")
END
