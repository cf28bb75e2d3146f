#!/usr/bin/env bash
# A model-made test of a callback whose parallel loop waits for output. CONTROL=1 makes that quick.
source "$(dirname "$0")/../harness/runtimes.sh"
build arena_cases -ltbb
job 25 -n 2 -- ./arena_cases loop
line=$(grep -om1 "BUG .*" log) && bug "${line#BUG }"
line=$(grep -om1 "HOLDS .*" log) && holds "${line#HOLDS }"
broken "no result"
