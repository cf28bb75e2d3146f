#!/usr/bin/env bash
# A4: a model-made test of a callback that comes while the only worker computes. It leaves a
# task that an AtOnce callback stops, and one that calls block_on. With CONTROL=1 the worker takes 0.2 s.
# With CASE=futures both tasks wait for futures.
source "$(dirname "$0")/../harness/runtimes.sh"
build deputy_leaves_for_a_waiting_task/team_cases -fopenmp
OMP_WAIT_POLICY=passive job 12 -n 2 -- ./team_cases "${CASE:-search}"
[ $? = 124 ] && has log started && bug "the later callback never ran"
has log 'done$' || broken "no result"
holds "the team ended"
