#!/usr/bin/env bash
# A model-made test of callbacks that have 1.2 MiB on the stack and run a parallel_for, while tasks
# are suspended. No callback may start inside another. With CONTROL=1 they have 100 KiB.
source "$(dirname "$0")/../adapters/lib.sh"
build large_frames -ltbb
job 25 -n 1 -- ./large_frames "$(control && echo 100 || echo 1200)"
has log 'overwritten=0' && holds "no callback started inside another"
has log 'overwritten=' && bug "callbacks started inside others, and used their scratch space: $(grep -o 'overwritten=.*' log) of 40"
broken "no result"
