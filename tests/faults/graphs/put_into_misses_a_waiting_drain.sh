#!/usr/bin/env bash
# A model-made test of a drain that waits for a send with a plain put_into, whose failure no successor takes.
# CONTROL=1 uses a SendNode.
# Known issue: the drain succeeded
source "$(dirname "$0")/../adapters/lib.sh"
build graph_drains -ltbb
job 60 -n 1 -- ./graph_drains waiting
has log drain=ok && bug "the drain succeeded, and the block was never delivered"
has log drain=too_large || broken "no result"
holds "the drain failed"
