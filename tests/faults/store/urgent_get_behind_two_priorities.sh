#!/usr/bin/env bash
# A model-made test of a get of priority 1000 behind 128 tiles of priority 0 and 128 of priority 1.
# CONTROL=1: there are 120 of each.
source "$(dirname "$0")/../harness/stores.sh"
build_test lines
count=128; ! control || count=120
run -n 2 --link 1gbit -- ./test third_priority "$count" $((16 << 20))
verdict
