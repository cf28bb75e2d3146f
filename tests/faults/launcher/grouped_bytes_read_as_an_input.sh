#!/usr/bin/env bash
# A model-made test of graph files. One row leaves out its empty last field, and writes 64,500 bytes with a comma. It must be
# read as meant, or refused. CONTROL: the number is in quotes.
# Known issue: an input
source "$(dirname "$0")/../harness/base.sh"
control && bytes='"64,500"' || bytes=64,500
printf 'task,rank,work_us,bytes,inputs\n500,0,5,64,\n1,0,5,%s\n' "$bytes" >graph.csv
landfall replay graph.csv --json --no-simulate >log 2>&1 || holds "it was refused: $(tail -n 1 log)"
has log '"edges":0' || bug "the row was read as 64 bytes and an input"
holds "the row was read as meant"
