#!/usr/bin/env bash
# Ranks may start StarPU-MPI at different points among their own MPI calls. CONTROL=1 starts it at the same point.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi cases
compare 2 'init|start|join' start_in_turn
