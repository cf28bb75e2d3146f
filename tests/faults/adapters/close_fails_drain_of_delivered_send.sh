#!/usr/bin/env bash
# A model-made test of a close after a SendNode's send was delivered, while the worker is busy.
# CONTROL=1 posts a plain send.
source "$(dirname "$0")/../harness/runtimes.sh"
build graph_drains -ltbb
job 20 -n 1 -- ./graph_drains close
has log drain=closed && bug "the drain failed, although its only send had succeeded before the close"
has log drain=ok || broken "no result"
holds "the drain succeeded"
