#!/usr/bin/env bash
# A9: a model-made test of a barrier of two ranks after 78 MiB of sends to a third, which is in MPI_Barrier.
# CONTROL=1 sends half as much.
# Busy: StarPU's idle workers spin.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi mpi_barriers
LIMIT=15 compare 3 '' outsider
