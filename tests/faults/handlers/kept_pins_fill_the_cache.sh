#!/usr/bin/env bash
# A model-made test of gets whose callbacks take their tile by reference, and leave an OpenMP task
# that does not use it and needs a later get. With CONTROL=1 they take the tile by value.
source "$(dirname "$0")/../adapters/lib.sh"
build kept_pins -fopenmp
for call in get get_all; do
  OMP_WAIT_POLICY=passive job 40 -n 2 -- ./kept_pins $call
  [ $? = 124 ] && has log started && bug "after a $call, the later gets never found room"
  has log 'sum=38$' || broken "no result"
done
holds "each task got its second tile"
