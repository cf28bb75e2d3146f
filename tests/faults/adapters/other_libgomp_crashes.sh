#!/usr/bin/env bash
# A model-made test of the adapter on runtimes whose private structures differ from libgomp's.
# CONTROL=1 leaves them as they are.
source "$(dirname "$0")/../harness/runtimes.sh"
compile other_libgomp.so g++ -std=c++20 -O1 -shared -fPIC "$here/other_libgomp.cpp"
build left_tasks -fopenmp
for layout in numbers shifted copied; do
  control && layout=same
  LANDFALL_SIZE=1 OMP_WAIT_POLICY=passive timeout 60 env LAYOUT=$layout LD_PRELOAD=./other_libgomp.so \
    ./left_tasks argument >log 2>&1
  status=$?
  has log 'sum=36$' || failed+=" $layout (exit $status)"
done
[ -z "${failed:-}" ] || bug "no right sum with:$failed"
holds "each task read its captures and its completion"
