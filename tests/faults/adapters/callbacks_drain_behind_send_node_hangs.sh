#!/usr/bin/env bash
# A model-made test of block_on for a drain in a callback, with no thread free, after a SendNode's send.
# CONTROL=1 posts a plain send.
source "$(dirname "$0")/../harness/runtimes.sh"
build graph_drains -ltbb
job 10 -n 1 -- ./graph_drains callback
[ $? = 124 ] && bug "the drain hangs"
has log drain=ok || broken "no result"
holds "the drain ended"
