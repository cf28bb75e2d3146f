#!/usr/bin/env bash
# A9: a model-made test of a transfer on a copy of the world that is made after MPI_Comm_create_group.
# CONTROL=1 calls MPI_Comm_create instead.
# Busy: StarPU's idle workers spin.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi mpi_programs
LIMIT=12 compare 3 '' one_solve
