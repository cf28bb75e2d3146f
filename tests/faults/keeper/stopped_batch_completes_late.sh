#!/usr/bin/env bash
# A model-made test. Rank 3 is stopped just as it queues a receive from rank 4, which is stopped too. Both are replaced, and then
# woken. That receive must not be queued as a success. CONTROL=1: they are not woken.
# Known issue: was queued after both replacements had joined
source "$(dirname "$0")/../harness/base.sh"
build stops_as_it_queues
export LANDFALL_JOB_DIR=$PWD/job LANDFALL_INTERFACE=lo LANDFALL_SIZE=5 LANDFALL_PEER_TIMEOUT=2
for rank in 0 1 2 3 4; do
  LANDFALL_RANK=$rank ./stops_as_it_queues >>log 2>&1 &
  pids[rank]=$!
done
expect log '^stops'
kill -s STOP "${pids[4]}"
for rank in 3 4; do LANDFALL_RANK=$rank LANDFALL_RESTARTED=1 ./stops_as_it_queues >>log 2>&1 & done
for rank in 3 4; do expect log "^joined $rank.1"; done
! has log '^received' || broken "it was received before the stop"
control || kill -s CONT "${pids[@]:3}"
! within 2 has log '^received' || bug "a receive between old processes was queued after both replacements had joined"
holds "no receive succeeded"
