#!/usr/bin/env bash
# A model-made test of O6 and I13. The folder of a running job loses all its files, and then rank 1 is killed. Its restart must
# join, or say that the files are gone. CONTROL=1: they stay.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 3 700
LANDFALL_JOIN_TIMEOUT=2s landfall run -n 3 --restart --job-dir job -- \
  landfall replay graph.csv --json --workers 1 --checkpoint-every 0.1 >out 2>&1 &
expect out 'saved [0-9]'
control || rm -r job/*
sleep 1
kill -s KILL "$(pid_of 1)"
wait $!
code=$?
show out
control || has out 'restarting it' || broken "rank 1 was not restarted"
! has out 'it has not appeared in' ||
  bug "the restart took the folder for a new one, and blamed the others: $(first out 'it has not appeared in')"
holds "status $code, and no restart waited to found a job"
