#!/usr/bin/env bash
# A model-made test of reductions on one tag that two workers post: each result must be that of one reduction.
# CONTROL=1 posts under a lock.
source "$(dirname "$0")/../harness/stores.sh"
build_test uses
run -n 6 -- ./test reduce_from_callbacks
verdict
