#!/usr/bin/env bash
# T7: a model-made test of a get of an ordinary block, after gets of 128 blocks of the same owner whose
# pages are slow. CONTROL=1: there are 120 of those.
source "$(dirname "$0")/../harness/stores.sh"
build_test lines
count=128; ! control || count=120
run -n 2 -- ./test slow_blocks "$count"
verdict
