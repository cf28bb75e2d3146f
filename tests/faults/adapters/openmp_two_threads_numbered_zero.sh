#!/usr/bin/env bash
# A model-made test of scratch space by thread number after finish. CONTROL=1 finishes after the tasks.
source "$(dirname "$0")/../harness/runtimes.sh"
build openmp_busy_team_loses_callbacks/team_cases -fopenmp
job 25 -n 2 -- ./team_cases two_zeros
line=$(grep -om1 "BUG .*" log) && bug "${line#BUG }"
line=$(grep -om1 "HOLDS .*" log) && holds "${line#HOLDS }"
broken "no result"
