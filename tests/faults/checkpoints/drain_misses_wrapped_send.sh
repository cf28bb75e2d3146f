#!/usr/bin/env bash
# M13, A12: a model-made test of a drain after a dropped Pending whose send fails. The program has
# wrapped the Pending's callback in one that owns the buffer. CONTROL=1 does not wrap it.
source "$(dirname "$0")/../harness/disks.sh"
build wrapped
run log -n 2 -- ./wrapped send "$CONTROL"
status=$?
has log 'drain=fails' && holds "the drain reported the failure"
has log 'drain=ok' || broken "no result"
bug "the send failed, but $(first log drain=) status=$status"
