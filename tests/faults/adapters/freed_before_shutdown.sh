#!/usr/bin/env bash
# The communicator given to starpu_mpi_init_conf may be freed before the shutdown. CONTROL=1 frees it after.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi cases
compare 2 'freed' freed_before_shutdown
