#!/usr/bin/env bash
# A model-made test of P7 and "A file may still end every row with a comma". Release 0.4 read this graph, which has an extra
# column, with no warning. CONTROL: its rows do not end in commas.
source "$(dirname "$0")/../harness/graphs.sh"
printf '%s\n' task,rank,work_us,bytes,inputs,note 0,0,500,512,,load, 1,1,500,512,0,solve, 2,1,250,4096,1,store, >graph.csv
! control || sed -i 's/,$//' graph.csv
landfall replay graph.csv >log 2>&1 || bug "$(first log landfall)"
holds "$(first log digest)"
