#!/usr/bin/env bash
# One small published block that is slow to page in holds up every get between its owner and the rank that asked, both ways.
# CONTROL=1: the page comes at once.
# Known issue: get of another key took
source "$(dirname "$0")/../harness/stores.sh"
build_test slow_block_holds_all_gets
run -n 2 -- ./test
verdict
