#!/usr/bin/env bash
# K1: a model-made test. Rank 1 is killed and restarted. Rank 0 closes once both have the next view,
# before its `restore` (control: after it).
source "$(dirname "$0")/../harness/disks.sh"
build leavers
start log -n 2 --restart -- ./leavers stay quitter=$((CONTROL ? -1 : 0)) load_ms=0
for rank in 0 1; do expect log "rank $rank: has step 1"; done
kill -KILL "$(pid_of log 1)"
control && { expect log 'rank 1: has step 1 in view 2'; touch leave.0; }
expect log 'rank 1: (failed|has step 1 in view [3-9])' 60
has log 'rank 1: failed' && bug "rank 0 $(first log 'has closed'), and the job $(first log 'rank 1: failed')"
holds "the replacement had the copies"
