#!/usr/bin/env bash
# A4: a model-made test of threadprivate subtotals while one OpenMP callback is in block_on, beside three
# idle workers that have just computed for 3 s. With CONTROL=1 they compute nothing first.
source "$(dirname "$0")/../harness/processes.sh"
build team_programs -fopenmp
OMP_WAIT_POLICY=passive job 60 2 ./team_programs subtotals "$CONTROL"
has log '^\[1\] done' || broken "no result"
[ "$(value total)" = 8 ] || bug "run succeeds, and the subtotals make $(value total) of 8"
holds "the subtotals make 8"
