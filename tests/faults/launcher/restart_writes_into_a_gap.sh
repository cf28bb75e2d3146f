#!/usr/bin/env bash
# A model-made test of V11 and O6. Under `landfall run`, the folder loses an entry from the middle of the log, which the
# keeper must put back. Then rank 1 is killed. CONTROL=1: it loses the first entry.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 3 1500
LANDFALL_PEER_TIMEOUT=2s start out -n 3 --restart --job-dir job -- \
  landfall replay graph.csv --json --workers 1 --checkpoint-every 0.1
within 30 test -e job/log-5 || broken "the job made no commits"
if control; then rm job/log-0; else rm job/log-2; fi
sleep 1.5
kill -s KILL "$(pid_of 1)"
expect out 'view 2: 3 ranks|does not have the log'
show out
! has out 'does not have the log' || bug "the restart forked the log: $(first out 'does not have the log')"
holds "the job went on: $(first out 'view 2')"
