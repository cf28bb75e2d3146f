#!/usr/bin/env bash
# A model-made test of a start before MPI_Comm_dup on one rank and after it on the other. CONTROL=1 has one order.
# Busy: StarPU's idle workers spin.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi mixed_barriers/mpi_cases
LIMIT=12 mpi_job "$LIBRARY" 2 start_around_dup && all_right 2 && holds "both ranks ended"
bug "it hangs or fails"
