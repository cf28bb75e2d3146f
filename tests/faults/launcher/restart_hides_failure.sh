#!/usr/bin/env bash
# A rank of `landfall replay` cannot write its trace, and exits with 1. That fails the job, and must
# also do so with --restart when a wrapper needs --stage. CONTROL: no stage is named.
source "$(dirname "$0")/../harness/hosts.sh"
landfall generate stencil --ranks 3 --tasks 300 --block-scale 0.01 --work-scale 0.1 >graph.csv || broken "no graph"
ln -s /dev/full trace.2.json
wrapper=(--stage solve -- timeout 50)
[[ -z $control ]] || wrapper=(--)
timeout 60 landfall run -n 3 --restart "${wrapper[@]}" landfall replay graph.csv --trace trace.json >out 2>&1
code=$?
cat out
grep -q 'cannot write the trace' out || broken "rank 2 did not fail"
((code != 0)) || bug "rank 2 failed by itself and wrote no trace, yet the job exits with 0"
((code != 124)) || bug "the job did not end"
holds "the job exits with $code"
