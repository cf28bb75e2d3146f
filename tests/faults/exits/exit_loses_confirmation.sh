#!/usr/bin/env bash
# interface#transfers-without-a-callback: exit(0) "closes the node". Two ranks take turns, and the one that
# gets the last record calls exit(0). No fault is made. CONTROL=1: it calls close first.
source "$(dirname "$0")/../harness/processes.sh"
build exits
for run in $(seq 40); do
  rm -f counters
  job 25 2 ./exits confirmation
  [ "$(value received)" = 1 ] || broken "rank 1 did not get the last record"
  [ "$(value drain)" = ok ] || bug "in job $run, the last record was received, but $(grep -o 'drain=.*' log)"
  [ $SECONDS -lt 80 ] || break
done
holds "in $run jobs, every send that was received succeeded"
