#!/usr/bin/env bash
# A model-made test of block_on for a save in a oneTBB callback, with no thread free.
# CONTROL=1 has one more thread.
# Known issue: the save hangs
source "$(dirname "$0")/../adapters/lib.sh"
build full_arena -ltbb
job 60 -n 1 -- ./full_arena save
has log wait=stuck && bug "the save hangs"
has log wait=ok || broken "no result"
holds "the save ended"
