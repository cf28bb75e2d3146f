#!/usr/bin/env bash
# V10, V13. Ranks started by hand, with a keeper and a spare. Rank 2 throws, which destroys its node,
# and exits with 1. Its script then calls `landfall retire`. CONTROL=1: it is killed instead.
source "$(dirname "$0")/../harness/file_server.sh"
build program
how=throw; control && how="kill"
export LANDFALL_JOB_DIR=$work/job LANDFALL_INTERFACE=lo
mkdir -m 700 job
landfall keeper job >keeper.log 2>&1 &
for rank in 0 1 2 3; do
  LANDFALL_SIZE=4 LANDFALL_SPARES=1 LANDFALL_RANK=$rank ./program steps steps=200 fails=2 how=$how tidy_ms="${TIDY_MS:-500}" >$rank.log 2>&1 &
  pids[rank]=$!
done
wait "${pids[2]}" 2>/dev/null && broken "rank 2 did not fail"
has 2.log 'step 10' || broken "the job did not start"
within 2 has 3.log 'has pid' || { landfall retire job --ranks 2; echo "ended with $?"; } >retire.log 2>&1
expect 0.log ""done 40
has 3.log 'rank 2: done' && holds "the spare took rank 2: $(last 0.log view)"
bug "the spare never took rank 2 ($(last 0.log view)); landfall retire $(tail -n 1 retire.log)"
