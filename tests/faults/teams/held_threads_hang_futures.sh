#!/usr/bin/env bash
# A4: a model-made test of five OpenMP tasks that wait on futures, on a team of eight.
# CONTROL=1 has three.
source "$(dirname "$0")/../store/lib.sh"
build ordered_teams -fopenmp
OMP_WAIT_POLICY=passive run -n 1 -- ./ordered_teams futures
verdict
