#!/usr/bin/env bash
# A model-made test of a failed send that a node behind an indexer_node reads and sends again.
# CONTROL=1 leaves the indexer out.
source "$(dirname "$0")/../harness/runtimes.sh"
build graph_drains -ltbb
job 20 -n 1 -- ./graph_drains indexer
status=$?
has log send=ok || broken "no result"
has log "drain=too_large then=ok" || bug "the failure did not reach exactly one drain"
[ $status = 0 ] || bug "a drain reported the failure, and the status is $status"
holds "one drain reported the failure, which then counted as heard"
