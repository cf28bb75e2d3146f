#!/usr/bin/env bash
# A3: a model-made test of a flow graph that cancels itself once it has heard of a failed send.
# CONTROL=1 does not cancel.
source "$(dirname "$0")/../harness/stores.sh"
build graph_failure -ltbb
run -n 1 -- ./graph_failure
verdict
