#!/usr/bin/env bash
# As start_in_turn.sh, with MPI_THREAD_SERIALIZED.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi cases
SERIALIZED=1 compare 2 '' start_in_turn
