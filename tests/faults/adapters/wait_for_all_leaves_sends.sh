#!/usr/bin/env bash
# A9: a model-made test of memory that is refilled after 78 MiB of sends and starpu_mpi_wait_for_all.
# CONTROL=1 sends half as much.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi mpi_programs
LIMIT=25 compare 2 '' refill
