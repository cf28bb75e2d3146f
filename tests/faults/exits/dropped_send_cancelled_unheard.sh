#!/usr/bin/env bash
# M13: a model-made test of a dropped async_send that is cancelled along with an earlier send.
# CONTROL=1 posts it with no callback.
source "$(dirname "$0")/../harness/processes.sh"
build dropped_work
job 60 2 ./dropped_work cancel "$CONTROL"
missed=$(value missed)
[ -n "$missed" ] || broken "no result"
[ "$missed" = 0 ] || bug "the message was dropped, but drain and close succeeded, and the status is $status"
holds "the failure was reported"
