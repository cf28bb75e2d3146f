#!/usr/bin/env bash
# A model-made test of an all-gather of _Float16, for which GCC 12 has no type information.
# CONTROL=1 gathers floats.
source "$(dirname "$0")/../harness/runtimes.sh"
read -ra flags <<<"$(pkg-config --cflags --libs landfall)"
g++ -std=c++20 "-DELEMENT=$(control && echo float || echo _Float16)" "$here/half_floats.cpp" "${flags[@]}" -o program 2>log
has log 'undefined reference to .typeinfo' && bug "the program does not link"
job 20 -n 2 -- ./program || broken "no result"
holds "the values were gathered"
