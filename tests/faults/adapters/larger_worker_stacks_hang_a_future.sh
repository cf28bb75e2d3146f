#!/usr/bin/env bash
# A4: a model-made test of a worker that waits for a future, with OMP_STACKSIZE=16M and the usual
# limit on the main thread's stack. CONTROL=1 leaves OMP_STACKSIZE unset.
source "$(dirname "$0")/../harness/runtimes.sh"
build deputy_leaves_for_a_waiting_task/team_cases -fopenmp
ulimit -s 8192
control || export OMP_STACKSIZE=16M
OMP_WAIT_POLICY=passive job 12 -n 2 -- ./team_cases future
[ $? = 124 ] && has log started && bug "the callback that sets the future never ran"
has log 'done$' || broken "no result"
holds "the team ended"
