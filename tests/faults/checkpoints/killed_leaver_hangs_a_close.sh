#!/usr/bin/env bash
# M14, K1: a model-made test. Rank 2 is killed while it leaves (control: while it works), and is
# restarted. Once all have restored, ranks 0 and 1 close together.
source "$(dirname "$0")/../harness/disks.sh"
build leavers
start log -n 3 --restart -- ./leavers stay bytes=100000000
for rank in 0 1 2; do expect log "rank $rank: has step 1"; done
control || { touch leave.2; expect log 'rank 2: closes'; sleep 0.5; }  # It waits 2 s for the others.
kill -KILL "$(pid_of log 2)"
for rank in 0 1 2; do expect log "rank $rank: has step 1 in view 2"; done
touch leave.0 leave.1
expect log 'rank 1: has closed'
within 15 has log 'rank 0: has closed' || bug "rank 0 has not closed after 15 s"
holds "both have closed"
