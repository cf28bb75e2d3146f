#!/usr/bin/env bash
# A barrier 50 ms after a synchronous send to an outsider, which receives it only after a loop of MPI_Test.
# CONTROL=1 waits a second.
# Known issue: it hangs
# Rare: on crowded cores the pause can outlast the 0.1 s for which a send counts as new.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi barriers
mpi_job "$LIBRARY" 3 unawaited_send "$CONTROL" test
case $? in 124 | 137) bug "it hangs" ;; esac
all_right 3 || broken "the job failed"
holds "all ranks ended"
