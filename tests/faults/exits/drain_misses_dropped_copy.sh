#!/usr/bin/env bash
# M13: a model-made test of a drain after the dropped Pending of a send_copy that fails.
# CONTROL=1 posts it with no callback.
source "$(dirname "$0")/../harness/processes.sh"
build dropped_work
job 60 2 ./dropped_work copy "$CONTROL"
missed=$(value missed)
[ -n "$missed" ] || broken "no result"
[ "$missed" = 0 ] || bug "the drain succeeded, and the record was never delivered"
holds "the failure was reported"
