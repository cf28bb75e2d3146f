#!/usr/bin/env bash
# A model-made test of oneTBB callbacks that run a loop through arena.execute: none may begin inside another. CONTROL=1
# runs the loop directly.
source "$(dirname "$0")/../harness/runtimes.sh"
build nested_callbacks -ltbb
job 20 -n 2 -- ./nested_callbacks
line=$(grep -om1 "BUG .*" log) && bug "${line#BUG }"
line=$(grep -om1 "HOLDS .*" log) && holds "${line#HOLDS }"
broken "no result"
