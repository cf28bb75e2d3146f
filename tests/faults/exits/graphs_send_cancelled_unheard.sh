#!/usr/bin/env bash
# M13: a model-made test of a SendNode with no successor, whose send is cancelled along with an
# earlier one. CONTROL=1 posts a plain send with no callback.
source "$(dirname "$0")/../harness/processes.sh"
build graph_sends -ltbb
job 30 2 ./graph_sends cancel
[ -n "$(value drain)" ] || broken "no result"
[ "$(value drain) $(value close) $status" = "ok ok 0" ] && bug "nothing reported the lost send"
holds "the failure was reported"
