#!/usr/bin/env bash
# The program's own MPI_Isend must go on while it waits in StarPU-MPI. CONTROL=1 waits for the MPI_Isend first.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi cases
compare 2 '' own_mpi
