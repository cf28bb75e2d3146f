#!/usr/bin/env bash
# A model-made test of the captures of callbacks that are older than the plug-in with the OpenMP adapter.
# CONTROL=1 loads the plug-in with the program.
source "$(dirname "$0")/../harness/stores.sh"
compile late_plugin.so g++ -std=c++20 -O1 -shared -fPIC -fopenmp -DPLUGIN -I"$prefix/include" \
  "$here/late_plugin.cpp" -L"$prefix/lib" -llandfall
flags=(-fopenmp)
control && flags+=("-Wl,--no-as-needed" ./late_plugin.so)
build late_plugin "${flags[@]}"
run -n 1 -- ./late_plugin
verdict
