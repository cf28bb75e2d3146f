#!/usr/bin/env bash
# A9: a model-made test of a rank that sends the input with MPI_Isend, starts StarPU-MPI and waits
# there. Its peer starts StarPU-MPI once it has the input. CONTROL=1 waits for the send first.
source "$(dirname "$0")/../adapters/lib.sh"
build_mpi input_first
LIMIT=12 compare 2 ''
