#!/usr/bin/env bash
# A model-made test of a drain that waits for a send with a plain put_into, whose failure no successor takes.
# CONTROL=1 uses a SendNode.
source "$(dirname "$0")/../harness/runtimes.sh"
build graph_drains -ltbb
for call in send copy barrier; do
  ranks=1 code=too_large
  [ $call = barrier ] && ranks=2 code=revoked
  job 60 -n $ranks -- ./graph_drains waiting $call
  has log drain=ok && bug "the drain succeeded, and the $call had failed"
  has log drain=$code || broken "no result for the $call"
done
holds "the drain failed"
