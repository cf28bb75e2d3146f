#!/usr/bin/env bash
# A5: a model-made test of a callback whose tasks read its captures under default(shared), with Clang.
# CONTROL=1 adds a taskwait.
source "$(dirname "$0")/../harness/runtimes.sh"
read -ra flags <<<"$(pkg-config --cflags --libs landfall)"
compile team_cases clang++ -std=c++20 -O1 -pthread -fopenmp "$here/clang_shared_captures/team_cases.cpp" "${flags[@]}"
OMP_WAIT_POLICY=passive job 20 -n 1 -- ./team_cases captures
has log 'ok=1 sum=30300$' && holds "every task saw its callback's captures"
has log 'ok=1 sum=' && bug "run succeeded with $(grep -o 'sum=.*' log), and not 30300"
broken "no result"
