#!/usr/bin/env bash
# A model-made test. Six of eight ranks close at once, and the other two have no room for all their copies. A rank that takes the last
# copies along must not succeed. In the control there is room, and all must.
source "$(dirname "$0")/../harness/disks.sh"
build leavers
sed 's/^MemAvailable:.*/MemAvailable:       4096 kB/' /proc/meminfo >meminfo
control || mount --bind meminfo /proc/meminfo || broken "cannot report less memory"
export LANDFALL_JOB_DIR=$work/job
mkdir -m 700 job
landfall keeper job >keeper.log 2>&1 &
for rank in {0..7}; do LANDFALL_SIZE=8 LANDFALL_RANK=$rank ./leavers stay bytes=2000000 >>log 2>&1 & pids[rank]=$!; done
for rank in {0..7}; do expect log "rank $rank: has step 1"; done
touch busy leave.{1,2,3,5,6,7}
failures=0
for rank in 1 2 3 5 6 7; do wait "${pids[rank]}" || ((++failures)); done
touch renew
expect log 'rank 0: (failed|has step 1 in view [2-9])'
if has log 'rank 0: failed'; then
  ((failures > 0)) && has log 'never heard.*with the last copies' || bug "$failures leavers failed, and the job $(first log 'rank 0: failed')"
  holds "$failures leavers failed for the last copies"
fi
control || broken "the checkpoint was not lost"
((failures == 0)) || bug "$failures leavers failed, though nothing was lost"
holds "the checkpoint outlived the closes"
