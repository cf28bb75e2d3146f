#!/usr/bin/env bash
# A9: a model-made test of transfers on two copies of the world in turn, after MPI_Comm_create_group.
# CONTROL=1 calls MPI_Comm_create instead.
# Busy: StarPU's idle workers spin.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi mpi_programs
# Debian's StarPU-MPI cannot free a communicator that it has used, so there is no run to compare with.
LIMIT=12 mpi_job "$LIBRARY" 3 two_solves && all_right 3 && holds "each solve got its own message"
has log WRONG && bug "a message crossed between communicators: $(first log WRONG)"
broken "no result"
