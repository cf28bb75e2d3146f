#!/usr/bin/env bash
# A model-made test of a failed send that a node behind an indexer_node reads and sends again.
# CONTROL=1 leaves the indexer out.
source "$(dirname "$0")/../adapters/lib.sh"
build graph_drains -ltbb
job 20 -n 1 -- ./graph_drains indexer
status=$?
has log send=ok || broken "no result"
[ $status = 0 ] || bug "the graph handled the failure, and the status is $status"
holds "the failure counts as heard"
