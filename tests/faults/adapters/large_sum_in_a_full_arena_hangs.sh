#!/usr/bin/env bash
# A model-made test of block_on for a large sum in a oneTBB callback, with no thread free.
# CONTROL=1 has one more thread.
source "$(dirname "$0")/../harness/runtimes.sh"
build full_arena -ltbb
job 60 -n 3 -- ./full_arena sums
case $? in 124 | 137) has log wait=begun && bug "the large sum hangs" ;; esac
[ "$(grep -c wait=ok log)" = 3 ] || broken "no result"
has log sum=wrong && bug "the sum is wrong"
holds "the large sum ended"
