#!/usr/bin/env bash
# A model-made test of block_on for a commit in a oneTBB callback, with no thread free.
# CONTROL=1 has one more thread.
# Known issue: the commit hangs
source "$(dirname "$0")/../adapters/lib.sh"
build full_arena -ltbb
job 60 -n 1 -- ./full_arena commit
has log wait=stuck && bug "the commit hangs"
has log wait=ok || broken "no result"
holds "the commit ended"
