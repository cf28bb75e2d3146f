#!/usr/bin/env bash
# A model-made test of starpu_mpi_barrier against MPI_Barrier. CONTROL=1 has the first on both ranks.
# Busy: StarPU's idle workers spin.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi mixed_barriers/mpi_cases
LIMIT=12 compare 2 'barrier' mixed_barriers
