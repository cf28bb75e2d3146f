#!/usr/bin/env bash
# K1. As public/closed_member_halves_checkpoint, but rank 3 is killed 1 s after rank 1 has closed its node (control: has
# been killed). The checkpoint must outlive that one crash.
source "$(dirname "$0")/../saves/lib.sh"
build ../public/solver
export LANDFALL_JOB_DIR=$work/job
mkdir -m 700 job
landfall keeper job >keeper.log 2>&1 &
for rank in 0 1 2 3; do LANDFALL_SIZE=4 LANDFALL_RANK=$rank ./solver farm >$rank.log 2>&1 & pids[rank]=$!; disown; done
for rank in 0 1 2 3; do expect $rank.log 'has step 1'; done
if control; then kill -KILL "${pids[1]}"; else touch fail; fi
within 15 gone "${pids[1]}" || broken "rank 1 did not end"
sleep 1
views=$(grep -c 'rank 0: view' 0.log)
kill -KILL "${pids[3]}"
within 30 has 0.log "rank 0: (failed|has step 1 in view $((views + 1)))" || broken "rank 0 did not restore"
has 0.log 'rank 0: failed' && bug "after one close and one crash, the job $(first 0.log 'rank 0: failed')"
holds "the checkpoint outlived both losses"
