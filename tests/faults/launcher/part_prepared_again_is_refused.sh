#!/usr/bin/env bash
# A model-made test of G1 and "copy each part to its host, or run `prepare --only RANK` there". One part is made again with
# `--only`, from the same graph and options. The parts must run together. CONTROL: all are made again.
source "$(dirname "$0")/../harness/graphs.sh"
{
  echo task,rank,work_us,bytes,inputs
  echo 0,0,1000,8000000,
  for task in {1..96}; do echo "$task,$((task % 3 + 1)),10000,4096,0"; done
} >graph.csv
prepare() { landfall prepare graph.csv parts --cores 2 --link 10gbit "$@" >prepare.log 2>&1 || broken "cannot prepare"; }
prepare
rm parts/rank-1.part
if control; then prepare; else prepare --only 1; fi
run log -n 4 -- landfall replay parts --workers 1 || bug "all had the same options, but: $(first log 'landfall: ')"
holds "$(first log digest)"
