#!/usr/bin/env bash
# A rank with a full early budget and no transfer pending waits in MPI for a sender that waits for room.
# CONTROL=1 leaves the budget at its default.
# Busy: StarPU's idle workers spin.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi barriers
[ "$CONTROL" = 0 ] && export LANDFALL_EARLY_BUDGET=2MiB
LIMIT=60 mpi_job "$LIBRARY" 3 many_sends "$CONTROL" barrier
case $? in 124 | 137) bug "it hangs" ;; esac
all_right 3 || broken "the job failed"
holds "all ranks ended"
