#!/usr/bin/env bash
# A model-made test of multicasts on one tag that two workers post: all receivers must get the same tile. CONTROL=1
# posts under a lock.
source "$(dirname "$0")/../harness/stores.sh"
build_test uses
run -n 6 -- ./test multicast_from_callbacks
verdict
