#!/usr/bin/env bash
# M15, promises#1: a failed send reaches its callback, a drain or close, or the process fails.
# The failure is still in the ready queue at exit(0). CONTROL=1: the send is still pending then.
source "$(dirname "$0")/../harness/processes.sh"
build exits
seen="" silent=0
for mode in callback drain; do
  rm -f counters
  job 50 2 ./exits $mode
  [ "$(value exiting)" = 1 ] || broken "rank 0 did not get to its exit"
  seen+="$mode: status $status, heard '$(value heard)'; "
  [ $status = 79 ] || [ -n "$(value heard)" ] || silent=1
done
[ $silent = 0 ] || bug "a send was never delivered and nobody was told. $seen"
holds "$seen"
