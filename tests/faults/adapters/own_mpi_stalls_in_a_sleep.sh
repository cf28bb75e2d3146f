#!/usr/bin/env bash
# As own_mpi_stalls.sh, with MPI_THREAD_SERIALIZED, and with a rank that sleeps until a callback has run.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi cases
SERIALIZED=1 SLEEPS=1 compare 2 '' own_mpi
