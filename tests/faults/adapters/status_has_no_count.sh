#!/usr/bin/env bash
# A model-made test of MPI_Get_count on the status of a receive. CONTROL=1 takes the count from the handle.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi barrier_between_groups/mpi_cases
compare 2 '' count_from_status
