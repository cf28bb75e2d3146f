#!/usr/bin/env bash
# A model-made test of a callback that has the only thread, and waits for a drain behind a flow graph's failed send.
# CONTROL=1 posts no drain.
source "$(dirname "$0")/../harness/runtimes.sh"
build graph_drains -ltbb
job 60 -n 1 -- ./graph_drains full
status=$?
case $status in 124 | 137) bug "the drain hangs" ;; esac
has log drain=ok && bug "the drain succeeded before anything had taken the failure"
[ "$status $(grep -c heard=too_large log)" = "0 2" ] || broken "the graph did not hear both failures"
holds "the drains ended, and the graph heard both failures"
