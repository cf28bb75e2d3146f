#!/usr/bin/env bash
# A model-made test of OpenMP tasks that share a reference to their callback's completion.
# CONTROL=1 runs each task at once.
source "$(dirname "$0")/../harness/runtimes.sh"
build left_tasks -fopenmp
OMP_WAIT_POLICY=passive job 60 -n 1 -- ./left_tasks argument
sum=$(grep -Pom1 "sum=\K-?[0-9]+" log) || broken "no result"
[ "$sum" = 36 ] || bug "the sum is $sum, and not 36"
holds "each task read its completion"
