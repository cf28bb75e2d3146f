#!/usr/bin/env bash
# A9: a model-made test of memory that is refilled after 78 MiB of sends and starpu_mpi_wait_for_all
# on the world, when StarPU-MPI was started on a part of it. CONTROL=1 sends half as much.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi wider_barrier
compare 3 ''
