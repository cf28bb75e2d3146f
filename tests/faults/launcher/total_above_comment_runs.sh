#!/usr/bin/env bash
# A model-made test of G2 and G3: a last row of totals is refused, and comments make no difference. A comment follows
# the totals. CONTROL: nothing does.
source "$(dirname "$0")/../harness/graphs.sh"
printf '%s\n' name,task,rank,work_us,bytes,inputs read,1,0,500,4096, stack,2,1,500,4096,1 plot,3,1,500,4096,2 \
  Total,6,2,1500,12288, >graph.csv
control || echo '# Exported from survey 12' >>graph.csv
landfall replay graph.csv --json >out 2>errors
code=$?
show out errors
grep -q 'line 5' errors && holds "$(head -n 1 errors)"
((code == 0)) || broken "status $code"
bug "status 0 and no warning: the totals ran as a task, which makes $(figure tasks out) on $(figure ranks out) ranks"
