#!/usr/bin/env bash
# A model-made test of OpenMP tasks that use what their callback captured, on a team of three. CONTROL=1 has each
# callback wait for its task.
source "$(dirname "$0")/../harness/runtimes.sh"
build openmp_captures -fopenmp
job 20 -n 2 -- ./openmp_captures 3
line=$(grep -om1 "BUG .*" log) && bug "${line#BUG }"
line=$(grep -om1 "HOLDS .*" log) && holds "${line#HOLDS }"
broken "no result"
