#!/usr/bin/env bash
# A9: a model-made test of a rank that sends the input with MPI_Isend, starts StarPU-MPI and waits
# there. Its peer starts StarPU-MPI once it has the input. CONTROL=1 waits for the send first.
# Busy: StarPU's idle workers spin.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi input_first
for level in multiple serialized; do
  for first_wait in receive send barrier; do
    LIMIT=12 mpi_job "$LIBRARY" 2 $level $first_wait
    status=$?
    case $status in 124 | 137) bug "a $first_wait hangs at the level $level" ;; esac
    if [ $status != 0 ] || ! all_right 2; then bug "the job failed with a $first_wait at the level $level"; fi
  done
done
holds "the input arrived in each case"
