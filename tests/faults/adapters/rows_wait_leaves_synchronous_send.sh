#!/usr/bin/env bash
# A9: a model-made test of memory that is refilled after starpu_mpi_wait_for_all on a row, with a
# synchronous send to a rank outside the row. CONTROL=1 makes it a plain send.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi outsider
# StarPU-MPI's own wait races with its thread, so that is no sure reference.
mpi_job "$LIBRARY" 3 && all_right 3 && holds "the outsider got the value that was sent"
bug "it hangs, fails or is wrong: $(grep -m1 WRONG log)"
