#!/usr/bin/env bash
# A4: a model-made test of a team of two in which nothing waits. The worker computes for 2 s, a callback
# leaves a detached task, and a later callback's task fulfils it. With CONTROL=1 it computes for 0.2 s.
source "$(dirname "$0")/../adapters/lib.sh"
build team_cases -fopenmp
OMP_WAIT_POLICY=passive job 10 -n 1 -- ./team_cases detached
[ $? = 124 ] && bug "the team hangs, although its worker is idle and a task is ready"
has log 'done$' || broken "no result"
holds "the team ran every task"
