#!/usr/bin/env bash
# A model-made test of G1 and "run `prepare --only RANK` there". Each host prepares its own part, and gives its own number of
# cores. The parts must run together. CONTROL=1: all have as many cores.
source "$(dirname "$0")/../harness/base.sh"
{
  echo task,rank,work_us,bytes,inputs
  echo 0,0,1000,8000000,
  for task in {1..96}; do echo "$task,$((task % 3 + 1)),10000,4096,0"; done
} >graph.csv
cores=(32 2 32 32)
! control || cores[1]=32
for rank in {0..3}; do
  landfall prepare graph.csv parts --only "$rank" --cores "${cores[rank]}" --link 10gbit >prepare.log 2>&1 || broken "cannot prepare"
done
run log -n 4 -- landfall replay parts --workers 1 || bug "$(first log 'landfall: ')"
holds "$(first log digest)"
