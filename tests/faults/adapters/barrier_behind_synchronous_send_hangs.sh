#!/usr/bin/env bash
# A10: a model-made test of a barrier after a synchronous send and 78 MiB of plain ones on its tag.
# CONTROL=1 sends half as much.
# Busy: StarPU's idle workers spin.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi mpi_barriers
# The manual lets a synchronous send stay pending. StarPU-MPI does not, so there is no run to compare with.
LIMIT=15 mpi_job "$LIBRARY" 2 synchronous
case $? in
  0) all_right 2 && holds "the barrier ended" ;;
  124 | 137) bug "the barrier hangs, though both ranks wait in StarPU-MPI" ;;
esac
broken "no result"
