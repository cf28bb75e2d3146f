#!/usr/bin/env bash
# A rank with a full early budget and no transfer pending waits with MPI_Test for a sender that waits for room.
# CONTROL=1 leaves the budget at its default.
# Known issue: it hangs
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi barriers
[ "$CONTROL" = 0 ] && export LANDFALL_EARLY_BUDGET=2MiB
mpi_job "$LIBRARY" 3 many_sends "$CONTROL" test
case $? in 124 | 137) bug "it hangs" ;; esac
all_right 3 || broken "the job failed"
holds "all ranks ended"
