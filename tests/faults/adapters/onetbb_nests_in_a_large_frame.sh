#!/usr/bin/env bash
# A model-made test of callbacks that have 1.2 or 2.4 MiB on the stack and run a parallel_for, while tasks
# are suspended. No callback may start inside another. With CONTROL=1 they have 100 KiB.
source "$(dirname "$0")/../harness/runtimes.sh"
build large_frames -ltbb
for kibibytes in 1200 2400; do
  job 25 -n 1 -- ./large_frames "$(control && echo 100 || echo $kibibytes)"
  has log 'overwritten=0' && continue
  has log 'overwritten=' && bug "callbacks started inside others, and used their scratch space: $(grep -o 'overwritten=.*' log) of 40"
  broken "no result"
done
holds "no callback started inside another"
