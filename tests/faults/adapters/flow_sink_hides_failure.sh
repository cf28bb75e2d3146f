#!/usr/bin/env bash
# A model-made test of a SendNode with no successor: drain or close must report its failed send. CONTROL=1 sends with
# no callback instead.
source "$(dirname "$0")/../harness/runtimes.sh"
build flow_sink -ltbb
job 20 -n 2 -- ./flow_sink
line=$(grep -om1 "BUG .*" log) && bug "${line#BUG }"
line=$(grep -om1 "HOLDS .*" log) && holds "${line#HOLDS }"
broken "no result"
