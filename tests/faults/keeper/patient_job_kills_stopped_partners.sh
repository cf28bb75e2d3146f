#!/usr/bin/env bash
# A model-made test. With a `peer_timeout` of 20 s, two ranks of six, which have both copies of some parts, are stopped for 30 s. They
# have five times that timeout more than others, so the launcher must not end them. CONTROL=1: the timeout is the default.
source "$(dirname "$0")/../harness/base.sh"
build ../checkpoints/saver
control || export LANDFALL_PEER_TIMEOUT=20
touch hold.end
start log -n 6 --restart -- ./saver to=2 hold=hold patient=1
expect log 'waits before end'
pids=("$(pid_of log 1)" "$(pid_of log 4)")
kill -s STOP "${pids[@]}"
sleep 30
kill -s CONT "${pids[@]}" 2>/dev/null
within 60 has log 'restored step|restore failed: bad_c' || bug "nothing was restored: $(last log .)"
! has log 'restore failed: bad_c' || bug "$(first log 'stays stopped'), and $(first log 'restore failed: bad_c')"
holds "step 2 was restored"
