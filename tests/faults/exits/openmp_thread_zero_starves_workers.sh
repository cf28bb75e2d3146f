#!/usr/bin/env bash
# B3, A4: a model-made test of a crash while one OpenMP callback computes beside three idle workers,
# after those have computed for 3 s. With CONTROL=1 they compute nothing first.
source "$(dirname "$0")/../harness/processes.sh"
build team_programs -fopenmp
OMP_WAIT_POLICY=passive job 60 2 ./team_programs crash "$CONTROL"
has log '^\[1\] done' && holds "a worker heard of the crash"
has log STUCK && has log thread=0 && bug "no idle worker hears of the crash while thread 0 computes"
broken "no result"
