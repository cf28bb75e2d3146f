#!/usr/bin/env bash
# A barrier 50 ms after a synchronous send to an outsider, which receives it only after a wait in MPI.
# CONTROL=1 waits a second.
# Busy: StarPU's idle workers spin.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi barriers
mpi_job "$LIBRARY" 3 unawaited_send "$CONTROL" barrier allreduce chain
case $? in 124 | 137) bug "it hangs" ;; esac
all_right 3 || broken "the job failed"
holds "all ranks ended"
