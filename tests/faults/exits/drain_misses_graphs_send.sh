#!/usr/bin/env bash
# M13: a model-made test of a drain that waits for the send of a SendNode with no successor, when
# its receiver leaves. CONTROL=1 posts a plain send with no callback.
source "$(dirname "$0")/../harness/processes.sh"
build graph_sends -ltbb
job 30 2 ./graph_sends leave
[ -n "$(value drain)" ] || broken "no result"
[ "$(value drain)" = ok ] && bug "the drain succeeded, and the block was never delivered"
holds "the drain failed"
