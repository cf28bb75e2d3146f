#!/usr/bin/env bash
# A model-made test of block_on for a get in a oneTBB callback, with no thread free.
# CONTROL=1 has one more thread.
source "$(dirname "$0")/../harness/runtimes.sh"
build full_arena -ltbb
job 15 -n 1 -- ./full_arena get
case $? in 124 | 137) has log wait=begun && bug "the get hangs" ;; esac
[ "$(grep -c wait=ok log)" = 1 ] || broken "no result"
holds "the get ended"
