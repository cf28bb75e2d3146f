#!/usr/bin/env bash
# A4: a model-made test of OpenMP callbacks that make detached tasks, which later callbacks fulfil.
# With CONTROL=1 the callbacks have no captures.
source "$(dirname "$0")/../harness/processes.sh"
build team_programs -fopenmp
OMP_WAIT_POLICY=passive job 60 2 ./team_programs detach "$CONTROL"
has log '^\[1\] done' && holds "all blocks were used"
has log STUCK && bug "the team hangs: $(first log STUCK)"
broken "no result"
