#!/usr/bin/env bash
# A model-made test of waits in nodes with a priority, on a core that another process uses. CONTROL=1 leaves that out.
source "$(dirname "$0")/../harness/runtimes.sh"
build arena_busy_main -ltbb
taskset -cp "$(awk '{print $39}' /proc/self/stat)" $$ >/dev/null
control || timeout 25 sh -c 'while :; do :; done' &
job 25 -n 2 -- ./arena_busy_main sleeps
line=$(grep -om1 "BUG .*" log) && bug "${line#BUG }"
line=$(grep -om1 "HOLDS .*" log) && holds "${line#HOLDS }"
broken "no result"
