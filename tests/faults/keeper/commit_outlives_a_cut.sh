#!/usr/bin/env bash
# B3, F1, V4. The host of the keeper and rank 0 is cut off as rank 0 commits. The commit must end within 10 s. CONTROL=1: no cut.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
import time
job = Job(4, folder=True, keepers=0)
job.keeper(job.hosts[0])
ranks = job.start()
must(ranks, "view")
sleep(1.5)
if not CONTROL:
    partition(ranks[1:])
began = time.monotonic()
answer = ranks[0].do("commit 1", 35)
took = time.monotonic() - began
(bug if took > 10 else holds)(f"the commit took {took:.1f} s: {answer[:40]}")
END
