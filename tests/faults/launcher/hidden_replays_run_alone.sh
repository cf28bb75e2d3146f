#!/usr/bin/env bash
# A wrapper clears the environment, so each `landfall replay` takes itself for a launcher, and runs the whole graph. The job must fail.
# CONTROL: the wrapper keeps the variables.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 2 10
wrapper=(env -i "PATH=$PATH" "TMPDIR=$TMPDIR")
control && wrapper=(env)
run log -n 2 -- "${wrapper[@]}" landfall replay graph.csv --workers 1 --json
code=$?
has log digest || broken "no replay ran"
((code != 0 || $(grep -c digest log) == 1)) || bug "the graph ran twice, and the job gave 0"
holds "the job gave $code"
