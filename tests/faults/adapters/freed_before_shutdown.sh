#!/usr/bin/env bash
# The communicator given to starpu_mpi_init_conf may be freed before the shutdown. CONTROL=1 frees it after.
# Known issue: right on StarPU-MPI; on Landfall it exits .*: .*localhost:
source "$(dirname "$0")/lib.sh"
build_mpi cases
compare 2 'freed' freed_before_shutdown
