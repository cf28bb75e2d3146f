#!/usr/bin/env bash
# A model-made test of a worker that waits on a future, which a later callback's OpenMP task fulfils.
# CONTROL=1 does not defer the task that is waited for.
source "$(dirname "$0")/../adapters/lib.sh"
build team_tasks -fopenmp
LANDFALL_SIZE=1 OMP_WAIT_POLICY=passive timeout 10 ./team_tasks future >log 2>&1
[ $? = 124 ] && bug "the task never ran, although thread 0 was idle"
has log '^done' || broken "no result"
holds "the task ran"
