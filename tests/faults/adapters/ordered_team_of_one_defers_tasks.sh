#!/usr/bin/env bash
# A model-made test of a team of one under an OrderedQueue, whose tasks must precede the next callback.
# CONTROL=1 leaves that queue out.
source "$(dirname "$0")/../harness/runtimes.sh"
build ordered_tasks -fopenmp
job 20 -n 1 -- ./ordered_tasks alone
sum=$(grep -Pom1 "sum=\K[0-9]+" log) || broken "no result"
[ "$sum" = 210 ] || bug "the sum is $sum, and not 210"
holds "each task ran before the next callback"
