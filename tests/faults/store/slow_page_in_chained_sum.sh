#!/usr/bin/env bash
# A small sum that an AtOnce callback posts reads its buffer on the control thread. If a page is slow, the peers lose the rank.
# CONTROL=1: the callback is an ordinary one.
# Known issue: lost a healthy rank
source "$(dirname "$0")/../harness/stores.sh"
build_test slow_page_in_chained_sum
run -n 2 -- ./test
verdict
