#!/usr/bin/env bash
# A model-made test of two tasks that use block_on under one lock. Thread 0 must not take the second.
# CONTROL=1 has no slow wait.
source "$(dirname "$0")/../harness/runtimes.sh"
build waiting_tasks -fopenmp
LANDFALL_SIZE=1 OMP_WAIT_POLICY=passive timeout 30 ./waiting_tasks lock >log 2>&1
[ $? = 124 ] && bug "the team hangs"
has log '^done' || broken "no result"
holds "every task ended"
