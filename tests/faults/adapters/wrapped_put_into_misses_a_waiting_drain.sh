#!/usr/bin/env bash
# A model-made test of a drain that waits for a send whose own callback calls a put_into. No successor
# takes the failure. CONTROL=1 uses a SendNode.
source "$(dirname "$0")/../harness/runtimes.sh"
build graph_drains -ltbb
job 60 -n 1 -- ./graph_drains waiting wrapped
status=$?
has log drain=too_large && holds "the drain failed"
has log drain=ok || broken "no result"
[ $status = 79 ] || bug "nothing reported the failure"
bug "the drain succeeded, and only the close reported the failure"
