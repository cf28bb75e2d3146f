#!/usr/bin/env bash
# A4: a model-made test of threadprivate subtotals while five tasks of a team of eight are in block_on.
# CONTROL=1 has three.
source "$(dirname "$0")/../store/lib.sh"
build ordered_teams -fopenmp
OMP_WAIT_POLICY=passive run -n 1 -- ./ordered_teams subtotals
verdict
