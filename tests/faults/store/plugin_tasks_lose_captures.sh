#!/usr/bin/env bash
# A5: a model-made test of the captures of callbacks that a plug-in posts on its program's OpenMP team.
# CONTROL=1 links the program with -rdynamic.
source "$(dirname "$0")/../harness/stores.sh"
compile plugin.so g++ -std=c++20 -O1 -shared -fPIC -fopenmp -DPLUGIN -I"$prefix/include" \
  "$here/plugin_captures.cpp" -L"$prefix/lib" -llandfall
flags=(-fopenmp)
control && flags+=(-rdynamic)
build plugin_captures "${flags[@]}"
run -n 1 -- ./plugin_captures
verdict
