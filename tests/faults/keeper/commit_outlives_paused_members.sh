#!/usr/bin/env bash
# B3, F1. Three members of four are stopped as rank 0 commits. The commit must end within 10 s. CONTROL=1: nobody is stopped.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
import time
job = Job(4)
job.keeper()
ranks = job.start()
must(ranks, "view")
sleep(1.5)
for rank in [] if CONTROL else ranks[1:]:
    rank.stop()
began = time.monotonic()
answer = ranks[0].do("commit 1", 30)
took = time.monotonic() - began
(bug if took > 10 else holds)(f"the commit took {took:.1f} s: {answer[:40]}")
END
