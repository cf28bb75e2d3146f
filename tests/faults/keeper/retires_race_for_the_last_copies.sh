#!/usr/bin/env bash
# K1: a model-made test. Under `landfall run`, eight ranks save in memory without a break. Two commands at once each retire one of the
# two holders of a part, ten times over. One must succeed each time, and every restore must.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build busy_saver
start log -n 8 --restart --max-restarts 30 --job-dir job -- ./busy_saver
saves() { grep -c saved log; }
has_saved_since() { (($(saves) > $1)) || has log failed; }
expect log saved
for round in {1..10}; do
  landfall retire job --ranks 1 2>>retire.log & first=$!
  landfall retire job --ranks 5 2>>retire.log & second=$!
  wait $first; status=$?
  wait $second || ((status == 0)) || bug "in round $round, both commands failed: $(tail -n 1 retire.log)"
  within 30 has_saved_since "$(saves)" || broken "the job has stopped saving"
  ! has log failed || bug "in round $round, $(first log failed)"
done
holds "the checkpoint outlived ten rounds, in which $(grep -c . retire.log) commands were refused"
