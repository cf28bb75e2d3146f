#!/usr/bin/env bash
# A model-made test of an OpenMP task whose peer-event handler has been removed.
# CONTROL=1 leaves the handler in place.
source "$(dirname "$0")/../harness/runtimes.sh"
build left_tasks -fopenmp
OMP_WAIT_POLICY=passive job 60 -n 2 -- ./left_tasks event
has log captures=gone && bug "the handler's captures were destroyed under its task"
has log captures=kept || broken "no result"
holds "the captures outlived the task"
