#!/usr/bin/env bash
# A model-made test of a failed send with a plain put_into, in a cancelled graph inside a task.
# CONTROL=1 runs the graph outside any task.
source "$(dirname "$0")/../harness/runtimes.sh"
build own_async_node -ltbb
job 20 -n 1 -- ./own_async_node
status=$?
has log receive=too_large || broken "no result"
[ $status = 0 ] && has log drain=ok && ! has log heard= && bug "nothing reported the failed send, and the status is 0"
holds "the failure was reported"
