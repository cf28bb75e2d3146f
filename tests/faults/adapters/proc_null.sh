#!/usr/bin/env bash
# A send to MPI_PROC_NULL must do nothing, or be refused by that name. CONTROL=1 leaves that send out.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi cases
compare 2 'PROC_NULL' proc_null
