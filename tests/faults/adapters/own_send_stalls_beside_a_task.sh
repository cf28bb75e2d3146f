#!/usr/bin/env bash
# A9: a model-made test of a program's own MPI_Isend, which must move while starpu_mpi_send waits for
# room and a task is running. CONTROL=1 has no task. With CASE=paused the task is short, and StarPU is paused.
# Known issue: on Landfall it hangs
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi own_requests
LIMIT=15 compare 2 '' "${CASE:-running}"
