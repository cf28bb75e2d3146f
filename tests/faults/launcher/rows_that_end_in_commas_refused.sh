#!/usr/bin/env bash
# A model-made test of docs/reference/graphs.md: "A file may still end every row with a comma". The ranks count
# from 1, or the blocks have 512 bytes. CONTROL: the rows lack that comma.
source "$(dirname "$0")/../harness/hosts.sh"
if control; then end=; else end=,; fi
refused=0
for rows in '1,1,500,4096, 2,2,500,4096,1' '0,0,100,512, 1,1,100,512,0'; do
  { echo task,rank,work_us,bytes,inputs; for row in $rows; do echo "$row$end"; done; } >graph.csv
  landfall replay graph.csv --ranks 1 --json >log 2>&1 || ((++refused))
done
((refused == 0)) || bug "refused $refused of 2 valid graphs: $(head -n 1 log)"
holds "both graphs ran"
