#!/usr/bin/env bash
# One slow page under a small reduction holds up a large sum on another channel, and its error too.
# CONTROL=1: the page comes at once.
# Known issue: a sum of ordinary memory
# Heavy: it takes 40 s
source "$(dirname "$0")/../harness/stores.sh"
build_test slow_page_holds_other_sums
run -n 2 -- ./test go
run -n 2 -- ./test stop
verdict
