#!/usr/bin/env bash
# A model-made test of OpenMP tasks that Clang has compiled, and that share their callback's argument.
# CONTROL=1 runs each task at once.
source "$(dirname "$0")/../harness/runtimes.sh"
compile shared_arguments clang++ -std=c++20 -O1 -fopenmp=libomp -I"$prefix/include" \
  "$here/shared_arguments.cpp" -L"$prefix/lib" -llandfall
shared_arguments 1 function lambda
holds "each task read its argument"
