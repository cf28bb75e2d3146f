#!/usr/bin/env bash
# A model-made test of captures behind a layer that is built without OpenMP. CONTROL=1 builds it with OpenMP.
source "$(dirname "$0")/../harness/runtimes.sh"
flag=-fno-openmp
control && flag=-fopenmp
compile "layer$flag.o" g++ -std=c++20 -O1 -c -DLAYER "$flag" -I"$prefix/include" "$here/wrapped_captures.cpp"
build wrapped_captures "layer$flag.o" -llandfall -fopenmp
job 25 -n 2 -- ./wrapped_captures
line=$(grep -om1 "BUG .*" log) && bug "${line#BUG }"
line=$(grep -om1 "HOLDS .*" log) && holds "${line#HOLDS }"
broken "no result"
