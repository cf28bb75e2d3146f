#!/usr/bin/env bash
# A model-made test: in StarPU 1.4 a rank shuts down by itself, and may then use MPI with a rank that has yet to. CONTROL=1
# uses MPI first.
# Known issue: it hangs
# Rare: it needs a library that is built against StarPU 1.4
source "$(dirname "$0")/../harness/runtimes.sh"
[ "$(starpu_mpi_version)" = 1.3 ] && holds "the shutdown of StarPU-MPI 1.3 is itself a barrier"
build_mpi mpi_phases
compare 2 "shut" early_shutdown
