#!/usr/bin/env bash
# `landfall replay` cannot write its report, in a job with a named stage and restarts.
# The job must fail, since the report is its only result. CONTROL: the disk has room.
source "$(dirname "$0")/../harness/hosts.sh"
landfall generate stencil --ranks 2 --tasks 200 --block-scale 0.01 --work-scale 0.1 >graph.csv || broken "no graph"
report=/dev/full
[[ -z $control ]] || report=report.txt
timeout 60 landfall run -n 2 --restart --stage solve -- \
  sh -c "landfall replay graph.csv --checkpoint-dir saves >>$report" >out 2>&1
code=$?
cat out
grep -q 'view 1: 2 ranks' out || broken "the replay did not start"
if [[ -n $control ]]; then
  ((code == 0)) && grep -q digest report.txt || broken "the control ended with $code, or has no report"
  holds "the report is written, and the job exits with 0"
fi
((code != 0)) || bug "the report was not written, $(find saves -type f | wc -l) checkpoint files are left, and the job exits with 0"
((code != 124)) || bug "the job did not end"
holds "the job exits with $code"
