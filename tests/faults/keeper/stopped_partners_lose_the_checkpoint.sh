#!/usr/bin/env bash
# A model-made test. Two ranks of six, which have both copies of some parts, are stopped for longer than the others wait. Neither
# the launcher nor the keeper may end them so soon. CONTROL=1: they share no part, and so are restarted.
source "$(dirname "$0")/../harness/base.sh"
build ../checkpoints/saver
export LANDFALL_PEER_TIMEOUT=2
touch hold.end
start log -n 6 --restart -- ./saver to=2 hold=hold
expect log 'waits before end'
pids=("$(pid_of log 1)" "$(pid_of log $((4 + CONTROL)))")
kill -s STOP "${pids[@]}"
control || { sleep 9 && kill -s CONT "${pids[@]}" 2>/dev/null; }
within 15 has log 'restored step|restore failed: bad_c' || bug "nothing was restored: $(last log .)"
! has log 'restore failed: bad_c' || bug "$(first log 'restore failed: bad_c')"
holds "step 2 was restored"
