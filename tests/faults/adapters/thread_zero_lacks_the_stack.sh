#!/usr/bin/env bash
# A model-made test of callbacks that need OMP_STACKSIZE, and compute for 2 s each.
# With CONTROL=1 they take 0.2 s.
source "$(dirname "$0")/../harness/runtimes.sh"
build clang_shared_captures/team_cases -fopenmp
ulimit -s 8192 -c 0
OMP_STACKSIZE=64M OMP_WAIT_POLICY=passive job 20 -n 1 -- ./team_cases stack
[ $? = 139 ] && bug "a callback overflowed the stack of thread 0"
has log 'done$' || broken "no result"
holds "every callback had its stack"
