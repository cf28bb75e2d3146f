#!/usr/bin/env bash
# K1, K2 ("hosts may go one by one"). Four ranks, with `landfall keeper` beside them, save in memory and then
# work as a task farm. Rank 1 throws, which destroys its node, and exits with 1. 15 s later, rank 3 is
# killed. The checkpoint must still be there. CONTROL=1: rank 1 is killed instead.
source "$(dirname "$0")/../harness/file_server.sh"
build solver
export LANDFALL_JOB_DIR=$work/job LANDFALL_INTERFACE=lo
mkdir -m 700 job
landfall keeper job >keeper.log 2>&1 &
for rank in 0 1 2 3; do LANDFALL_SIZE=4 LANDFALL_RANK=$rank ./solver farm >$rank.log 2>&1 & pids[rank]=$!; disown; done
for rank in 0 1 2 3; do expect $rank.log 'has step 1'; done
if control; then kill -KILL "${pids[1]}"; else touch fail; fi
within 15 gone "${pids[1]}" || broken "rank 1 did not end"
sleep 15
views=$(grep -c 'rank 0: view' 0.log)
kill -KILL "${pids[3]}"
within 30 has 0.log "rank 0: (failed|has step 1 in view $((views + 1)))" || broken "rank 0 did not restore"
has 0.log 'rank 0: failed' && bug "15 s after rank 1 had failed, the job was still in view $views; after one more loss, it $(first 0.log 'rank 0: failed')"
holds "the checkpoint outlived both losses"
