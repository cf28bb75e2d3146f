#!/usr/bin/env bash
# A model-made test of V8. The job has used up its one restart. A rank crashes while the job folder's disk is full. No
# recovery is possible, so the job must fail. CONTROL: the disk has room.
source "$(dirname "$0")/../harness/disks.sh"
build leavers
small_disk disk 2m
start log -n 3 --restart --max-restarts 1 --job-dir disk/job -- ./leavers stay
for rank in 0 1 2; do expect log "rank $rank: has step 1"; done
kill -KILL "$(pid_of log 1)"
for rank in 0 1 2; do expect log "rank $rank: has step 1 in view 2"; done
has log '\(0 restarts left' || broken "restarts are left"
control || head -c 3M /dev/zero >disk/other 2>/dev/null
kill -KILL "$(pid_of log 1)"
within "${PATIENCE:-20}" gone "$job" || bug "the job still runs, with no restart left: $(last log '^landfall')"
holds "the job has ended"
