#!/usr/bin/env bash
# A rank that exits with 0 after MPI_Finalize must not end the others. CONTROL=1 calls starpu_mpi_shutdown first.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi cases
compare 2 'starpu_mpi_shutdown' no_shutdown
