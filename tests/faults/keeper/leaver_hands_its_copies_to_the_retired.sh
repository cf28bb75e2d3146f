#!/usr/bin/env bash
# K1: a model-made test. Of six ranks, 1 and 4 have the copies of two parts. `landfall retire` is to take 1 and 5, and counts on 4. But
# 4 leaves before the entry is in, and those two are its first heirs. The checkpoint must outlive both.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build ../checkpoints/solver
compile stop_at_link.so gcc -shared -fPIC "$here/stop_at_link.c"
start log -n 6 --min-ranks 1 --job-dir job -- sh -c 'echo "rank $LANDFALL_RANK: has pid $$"; exec ./solver farm'
for rank in {0..5}; do expect log "rank $rank: has step 1"; done

LD_PRELOAD=$work/stop_at_link.so landfall retire job --ranks 1,5 2>retire.log & command=$!
within 20 has "/proc/$command/status" '^State:.T' || broken "the command did not reach its entry"
# The keeper is slow to enter the departure, and the other heirs are slow to answer.
slow=("$job" "$(pid_of log 0)" "$(pid_of log 2)" "$(pid_of log 3)")
touch leave.4
kill -STOP "${slow[@]}"
sleep 1
kill -CONT "${slow[@]:1}"
sleep 1
kill -CONT $command
within 2 gone $command
kill -CONT "$job"
wait $command || broken "the command failed: $(cat retire.log)"
within 30 has log 'rank 0: (failed|has step 1 in view [2-9])' || broken "rank 0 did not restore"
has log 'rank 0: failed' && bug "the job $(first log 'rank 0: failed')"
holds "the checkpoint outlived a departure and two retirements at once"
