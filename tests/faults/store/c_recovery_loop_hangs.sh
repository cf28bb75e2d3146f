#!/usr/bin/env bash
# C: landfall_run_in_views never returns to the work after a crash, on an ordered queue over the program's own.
# CONTROL=1: the program's queue is used without the ordered one.
source "$(dirname "$0")/../harness/stores.sh"
build_test c_recovery_loop_hangs
for _ in 1 2 3 4; do
  LIMIT=30 run -n 3 --restart -- ./test 2>/dev/null
  grep -q BUG out && break
done
verdict
