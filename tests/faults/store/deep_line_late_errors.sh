#!/usr/bin/env bash
# A rank has the get_alls of 85,000 tasks pending, half of them for rank 2's tiles, and goes on running tasks. Rank 2 is stopped.
# All its gets must fail within 10 s. In the control the rank runs no task meanwhile, so that the line stands still.
# Busy: its deadline includes the CPU time for 42,500 errors
source "$(dirname "$0")/../harness/stores.sh"
build_test stores
run -n 3 -- ./test deep_line_loss 85000 1000
SHOW=0 verdict
