#!/usr/bin/env bash
# A rank that does not use StarPU meets the shutdown of StarPU-MPI 1.3 with MPI_Barrier. With CONTROL=1 it uses StarPU too.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi cases
compare 3 'outside|not in|world' rank_without_starpu
