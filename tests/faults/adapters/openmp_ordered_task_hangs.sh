#!/usr/bin/env bash
# A model-made test of a task that waits for blocks, under an OrderedQueue. CONTROL=1 leaves that queue out.
source "$(dirname "$0")/../harness/runtimes.sh"
build openmp_busy_team_loses_callbacks/team_cases -fopenmp
job 25 -n 2 -- ./team_cases ordered_wait
line=$(grep -om1 "BUG .*" log) && bug "${line#BUG }"
line=$(grep -om1 "HOLDS .*" log) && holds "${line#HOLDS }"
broken "no result"
