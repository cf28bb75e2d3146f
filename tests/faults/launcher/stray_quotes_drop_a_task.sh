#!/usr/bin/env bash
# A model-made test of G3: "a quoted field that takes in a line which looks like a task" is refused. Two rows have a
# ditto mark, the first in the last column and the next in the column before. CONTROL: both are in the last.
source "$(dirname "$0")/../harness/graphs.sh"
if control; then notes='bo,"'; else notes='",'; fi
printf '%s\n' task,rank,work_us,bytes,inputs,owner,note 0,0,5000,4096,,ann,read '1,1,5000,4096,0,bo,"' \
  "2,0,5000,4096,1,$notes" 3,1,5000,4096,1,cy,plot >graph.csv
landfall replay graph.csv --json >out 2>errors
code=$?
show out errors
grep -q 'line [0-9]' errors && holds "$(head -n 1 errors)"
((code == 0)) || broken "status $code"
(($(figure tasks out) == 4)) || bug "status 0 and no warning, but only $(figure tasks out) of 4 tasks ran"
holds "all tasks ran"
