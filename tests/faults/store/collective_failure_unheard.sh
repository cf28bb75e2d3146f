#!/usr/bin/env bash
# A model-made test of a contribution and a multicast that have no callback and fail: close must return that. CONTROL=1
# sends instead.
source "$(dirname "$0")/../harness/stores.sh"
build_test uses
run -n 2 -- ./test without_callback 0
run -n 2 -- ./test without_callback 1
verdict 2
