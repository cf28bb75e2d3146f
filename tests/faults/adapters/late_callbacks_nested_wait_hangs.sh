#!/usr/bin/env bash
# A model-made test of block_on in a nested region, in a task of a callback that began after finish.
# CONTROL=1 calls finish last.
source "$(dirname "$0")/../harness/runtimes.sh"
build waiting_tasks -fopenmp
LANDFALL_SIZE=1 OMP_WAIT_POLICY=passive timeout 20 ./waiting_tasks region >log 2>&1
[ $? = 124 ] && bug "the team hangs"
has log '^done' || broken "no result"
holds "every task ended"
