#!/usr/bin/env bash
# A9: a model-made test of a full early budget in a barrier of two ranks, while a third is in MPI_Barrier.
# CONTROL=1 has the third wait in StarPU-MPI.
# Busy: StarPU's idle workers spin.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi mpi_programs
LIMIT=15 compare 3 '' pair_barrier
