#!/usr/bin/env bash
# A model-made test of a program that sums the subtotals of threads 1 and up, since thread 0 "only
# turns callbacks into tasks". Two callbacks compute for up to 10 s. With CONTROL=1 they take 0.2 s.
source "$(dirname "$0")/../harness/runtimes.sh"
build clang_shared_captures/team_cases -fopenmp
OMP_WAIT_POLICY=passive job 20 -n 1 -- ./team_cases subtotals
has log 'total=20$' && holds "the workers ran every callback"
has log total= && bug "thread 0 ran callbacks: $(grep -o 'total=.*' log) of 20"
broken "no result"
