#!/usr/bin/env bash
# A3, M14: a model-made test of a send that fails after its flow graph was cancelled. CONTROL=1: no cancel.
source "$(dirname "$0")/../harness/stores.sh"
build arena_io -ltbb
run -n 1 -- ./arena_io graph
verdict
