#!/usr/bin/env bash
# A model-made test of waits in nodes with a priority while main computes. CONTROL=1 has main sleep.
source "$(dirname "$0")/../harness/runtimes.sh"
build arena_busy_main -ltbb
job 25 -n 2 -- ./arena_busy_main computes
line=$(grep -om1 "BUG .*" log) && bug "${line#BUG }"
line=$(grep -om1 "HOLDS .*" log) && holds "${line#HOLDS }"
broken "no result"
