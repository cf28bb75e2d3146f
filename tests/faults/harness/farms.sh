#!/usr/bin/env bash
# A task farm whose members go one by one.
source "$(dirname "${BASH_SOURCE[0]}")/../harness/disks.sh"

# Starts four ranks, as ${pids[RANK]}, and waits until they have saved in memory. Ranks 1 and 3 hold each other's copies.
start_farm() {
  build ../checkpoints/solver
  export LANDFALL_JOB_DIR=$work/job
  mkdir -m 700 job
  landfall keeper job >keeper.log 2>&1 &
  for rank in 0 1 2 3; do LANDFALL_SIZE=4 LANDFALL_RANK=$rank ./solver farm >$rank.log 2>&1 & pids[rank]=$!; disown; done
  for rank in 0 1 2 3; do expect $rank.log 'has step 1'; done
}

await_end_of() { within 15 gone "${pids[$1]}" || broken "rank $1 did not end"; }
crash() { kill -KILL "${pids[$1]}"; }

# judge_crash_of RANK SITUATION: the checkpoint must outlive that crash.
judge_crash_of() {
  local views
  views=$(grep -c 'rank 0: view' 0.log)
  crash "$1"
  within 30 has 0.log "rank 0: (failed|has step 1 in view $((views + 1)))" || broken "rank 0 did not restore"
  has 0.log 'rank 0: failed' && bug "after $2, the job $(first 0.log 'rank 0: failed')"
  holds "the checkpoint outlived $2"
}
