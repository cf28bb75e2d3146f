#!/usr/bin/env bash
# K1: a model-made test. Rank 2 is killed while it leaves (control: while it works), and is
# restarted. Once all have restored, rank 1 closes, and then rank 0 is killed.
source "$(dirname "$0")/../harness/disks.sh"
build leavers
start log -n 3 --restart -- ./leavers stay bytes=100000000
for rank in 0 1 2; do expect log "rank $rank: has step 1"; done
control || { touch leave.2; expect log 'rank 2: closes'; sleep 0.5; }  # It waits 2 s for the others.
kill -KILL "$(pid_of log 2)"
for rank in 0 1 2; do expect log "rank $rank: has step 1 in view 2"; done
touch leave.1
expect log 'rank 1: has closed'
kill -KILL "$(pid_of log 0)"
expect log 'rank 2: (failed|has step 1 in view [3-9])'
has log 'rank 2: failed' && bug "after a close and one crash, the job $(first log 'rank 2: failed')"
holds "the checkpoint outlived a close and one crash"
