#!/usr/bin/env bash
# A model-made test of a task whose callback ran on thread 0, while the worker goes on to block_on.
# CONTROL=1 leaves out the worker's long work before that.
source "$(dirname "$0")/../adapters/lib.sh"
build left_tasks -fopenmp
OMP_WAIT_POLICY=passive job 12 -n 1 -- ./left_tasks overdue
[ $? = 124 ] && bug "the team hangs"
has log run=ok || broken "no result"
holds "the task ran"
