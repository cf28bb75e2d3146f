#!/usr/bin/env bash
# A rank posts the get_alls of 50,000 tasks, each for 3 of 1,000 tiles, and most wait for room in its cache. Records to it on another
# channel must still take about a millisecond. The control posts each get only when there is room.
# Busy: it times records beside a rank that moves tiles as fast as it can
# Heavy: it judges a round trip of a few milliseconds, which needs a quiet machine
source "$(dirname "$0")/../harness/stores.sh"
build_test stores
run -n 3 -- ./test deep_line 50000 1000 5
SHOW=0 verdict
