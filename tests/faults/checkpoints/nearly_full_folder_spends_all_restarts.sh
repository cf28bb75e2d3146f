#!/usr/bin/env bash
# A model-made test of --restart. A rank crashes while the job folder's disk has one free block, for at most 5 s. The job
# must go on from its checkpoint in memory. CONTROL: the disk has no free block.
source "$(dirname "$0")/../harness/disks.sh"
build leavers
small_disk disk 2m
start log -n 3 --restart --job-dir disk/job -- ./leavers stay
for rank in 0 1 2; do expect log "rank $rank: has step 1"; done
echo >disk/block
head -c 3M /dev/zero >disk/other 2>/dev/null
control || rm disk/block
kill -KILL "$(pid_of log 1)"
within 5 has log '\(0 restarts left' && bug "one crash used up all restarts: $(first log 'failed')"
rm disk/other
expect log 'rank 1: has step 1 in view [2-9]'
holds "the job went on"
