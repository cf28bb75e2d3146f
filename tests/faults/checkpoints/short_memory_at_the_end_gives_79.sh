#!/usr/bin/env bash
# All ranks return 0 with no `finish`, one after another, and memory is short. The job must give 0. In the control there is room.
# Known issue: the job gave 79
source "$(dirname "$0")/../harness/disks.sh"
build leavers
sed 's/^MemAvailable:.*/MemAvailable:       4096 kB/' /proc/meminfo >meminfo
control || mount --bind meminfo /proc/meminfo || broken "cannot report less memory"
start log -n 8 -- ./leavers stay bytes=2000000
for rank in {0..7}; do expect log "rank $rank: has step 1"; done
touch busy
for rank in 1 5 2 6 7 4 3 0; do
  touch leave.$rank
  expect log "rank $rank: has closed"
done
wait $job || bug "every rank returned 0, and the job gave $?"
holds "the job gave 0"
