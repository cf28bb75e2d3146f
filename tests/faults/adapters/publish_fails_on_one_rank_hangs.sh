#!/usr/bin/env bash
# PMIx cannot publish for one rank, which then exchanges addresses through MPI alone.
# CONTROL=1 has it fail only for all ranks.
# Busy: StarPU's idle workers spin.
source "$(dirname "$0")/../harness/runtimes.sh"
# shellcheck disable=SC2046  # The flags are split on purpose.
build_mpi failed_publish -rdynamic -Wl,--no-as-needed $(pkg-config --libs pmix)
export LIMIT=60
mpi_job "$LIBRARY" 2 01
all_right 2 || broken "the job failed although all ranks used MPI"
[ "$CONTROL" = 1 ] && holds "all ranks used MPI"
mpi_job "$LIBRARY" 2 1
has log "could not exchange addresses: PMIx error -1" && holds "the job ended with the cause"
all_right 2 && broken "the rank could publish"
bug "it hangs"
