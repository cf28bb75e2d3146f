#!/usr/bin/env bash
# A model-made test: `released` must succeed when a pin of an own block outlives its store. CONTROL=1 uses no other channel
# meanwhile.
source "$(dirname "$0")/../harness/stores.sh"
build_test corners
run -n 1 -- ./test late_release
verdict
