#!/usr/bin/env bash
# M13: a model-made test of a drain after a dropped async_allreduce that fails.
# CONTROL=1 posts it with no callback.
source "$(dirname "$0")/../harness/processes.sh"
build dropped_work
job 60 2 ./dropped_work sums "$CONTROL"
missed=$(value missed)
[ -n "$missed" ] || broken "no result"
[ "$missed" = 0 ] || bug "$missed of 20000 drains succeeded after a failed allreduce"
holds "the failure was reported"
