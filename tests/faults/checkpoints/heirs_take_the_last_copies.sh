#!/usr/bin/env bash
# A model-made test. Six of eight ranks close one after another, with no restore between, and memory is short. The last two have
# inherited both copies of a part, which nobody has room for. The one that takes the last along must fail. In the control there is room.
source "$(dirname "$0")/../harness/disks.sh"
build leavers
sed 's/^MemAvailable:.*/MemAvailable:       4096 kB/' /proc/meminfo >meminfo
control || mount --bind meminfo /proc/meminfo || broken "cannot report less memory"
export LANDFALL_JOB_DIR=$work/job
mkdir -m 700 job
landfall keeper job >keeper.log 2>&1 &
for rank in {0..7}; do LANDFALL_SIZE=8 LANDFALL_RANK=$rank ./leavers stay bytes=2000000 >>log 2>&1 & pids[rank]=$!; done
for rank in {0..7}; do expect log "rank $rank: has step 1"; done
touch busy
failures=0
for rank in 1 5 2 6 7 4; do
  touch leave.$rank
  wait "${pids[rank]}" || ((++failures))
done
touch renew
expect log 'rank 0: (failed|has step 1 in view [2-9])'
if has log 'rank 0: failed'; then
  ((failures > 0)) || bug "every close succeeded, and the job $(first log 'rank 0: failed')"
  holds "$failures leavers failed for the last copies"
fi
((failures == 0)) || bug "$failures leavers failed, though nothing was lost"
holds "the checkpoint outlived the closes"
