#!/usr/bin/env bash
# A model-made test of two OpenMP tasks of one callback: the first receives with block_on, and the second sends.
# CONTROL=1 does not defer the task that is waited for.
# Known issue: the task never ran
source "$(dirname "$0")/../adapters/lib.sh"
build team_tasks -fopenmp
LANDFALL_SIZE=1 OMP_WAIT_POLICY=passive timeout 10 ./team_tasks sibling >log 2>&1
[ $? = 124 ] && bug "the task never ran, although thread 0 was idle"
has log '^done' || broken "no result"
holds "the task ran"
