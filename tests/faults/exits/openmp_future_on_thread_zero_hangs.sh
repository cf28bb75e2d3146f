#!/usr/bin/env bash
# A4: a model-made test of an OpenMP callback that waits on a future beside three idle workers, after
# those have computed for 3 s. With CONTROL=1 they compute nothing first.
source "$(dirname "$0")/../harness/processes.sh"
build team_programs -fopenmp
OMP_WAIT_POLICY=passive job 60 2 ./team_programs future "$CONTROL"
has log '^\[1\] done' && holds "the wait ended"
has log STUCK && has log thread=0 && bug "thread 0 waits for ever for a callback, beside three idle workers"
broken "no result"
