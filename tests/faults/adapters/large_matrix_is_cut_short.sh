#!/usr/bin/env bash
# A model-made test of a StarPU-MPI matrix of over 2^32 elements. It must arrive whole, or be refused. CONTROL=1 sends as
# many bytes in half as many elements.
# Heavy: a rank holds 4 GiB
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi mpi_phases
LIMIT=60 compare 2 "elements|large" large_matrix
