#!/usr/bin/env bash
# With 50,000 reductions pending on 64 ranks, or 500,000 sums on two, the errors came long after 10 s.
# CONTROL=1: they are plain receives.
# Heavy: it takes 2.5 GB
source "$(dirname "$0")/../harness/stores.sh"
build_test many_collectives_fail_late
LIMIT=75 run -n 64 -- ./test reduce 50000
LIMIT=75 run -n 2 -- ./test allreduce 500000
SHOW=2 verdict 2
