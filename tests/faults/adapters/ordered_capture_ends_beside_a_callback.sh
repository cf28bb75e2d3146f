#!/usr/bin/env bash
# A model-made test of a capture's destructor under an OrderedQueue, when its callback leaves a task.
# CONTROL=1 makes no task.
source "$(dirname "$0")/../harness/runtimes.sh"
build left_tasks -fopenmp
OMP_WAIT_POLICY=passive job 20 -n 1 -- ./left_tasks lease
has log leases=2 && bug "a capture was destroyed beside the next ordered callback, and an update was lost"
has log leases=1 || broken "no result"
holds "nothing ran beside an ordered callback"
