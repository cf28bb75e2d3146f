#!/usr/bin/env bash
# A model-made test of block_on for a save in a oneTBB callback, with no thread free.
# CONTROL=1 has one more thread.
source "$(dirname "$0")/../harness/runtimes.sh"
build full_arena -ltbb
for folder in saves ""; do
  job 60 -n 2 -- ./full_arena save "$folder"
  case $? in 124 | 137) has log wait=begun && bug "the save hangs" ;; esac
  [ "$(grep -c wait=ok log)" = 2 ] || broken "no result"
done
holds "the save ended"
