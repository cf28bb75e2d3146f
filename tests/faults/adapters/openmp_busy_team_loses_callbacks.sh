#!/usr/bin/env bash
# A model-made test of threadprivate sums on a team that computes for 2 s. CONTROL=1 computes for 0.1 s.
source "$(dirname "$0")/../harness/runtimes.sh"
build openmp_busy_team_loses_callbacks/team_cases -fopenmp
job 25 -n 2 -- ./team_cases private_sums
line=$(grep -om1 "BUG .*" log) && bug "${line#BUG }"
line=$(grep -om1 "HOLDS .*" log) && holds "${line#HOLDS }"
broken "no result"
