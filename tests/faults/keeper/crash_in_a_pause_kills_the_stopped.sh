#!/usr/bin/env bash
# A model-made test. All ranks are stopped, and one of them is killed. Its restart gives up in `join`, and is left out. The rest
# must outlast the pause, with their checkpoint in memory. CONTROL=1: it is killed after the pause.
source "$(dirname "$0")/../harness/base.sh"
build ../checkpoints/saver
export LANDFALL_PEER_TIMEOUT=2 LANDFALL_JOIN_TIMEOUT=3
touch hold.end
start log -n 4 --restart --max-restarts 1 --min-ranks 2 -- ./saver to=2 hold=hold
expect log 'waits before end'
for rank in 0 1 2 3; do pids[rank]=$(pid_of log $rank); done
kill -s STOP "${pids[@]}"
sleep 1.5
control || { kill -s KILL "${pids[3]}" && expect log 'goes on with'; }
sleep 7
! has log 'ending rank' || bug "$(first log 'ending rank')"
kill -s CONT "${pids[@]::3}"
! control || kill -s KILL "${pids[3]}"
within 20 has log 'restored step 2' || bug "$(last log .)"
holds "the others restored step 2"
