#!/usr/bin/env bash
# A model-made test of a swap in place beyond the early budget. CONTROL=1 stays within it.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi mixed_barriers/mpi_cases
# StarPU-MPI itself does not always end this program, so the script leaves that run out.
mpi_job "$LIBRARY" 2 swap_in_place && all_right 2 && holds "both ranks ended"
bug "it hangs or fails"
