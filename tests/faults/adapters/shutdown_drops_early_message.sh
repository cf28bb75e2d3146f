#!/usr/bin/env bash
# A9: a model-made test of a shutdown with a message that was sent and never received, for which
# StarPU-MPI itself fails the job. CONTROL=1 receives it.
source "$(dirname "$0")/../harness/runtimes.sh"
ulimit -c 0
build_mpi requests
control && compare 2 '' forget_a_receive
fails_on_mpi() { ! mpi_job '' 2 forget_a_receive && has log 'did you forget to post a receive'; }
fails_on_mpi || fails_on_mpi || broken "StarPU-MPI itself does not report it"
mpi_job "$LIBRARY" 2 forget_a_receive && bug "the message is dropped in silence, and the status is 0"
has log 'landfall-starpu-mpi: ' || broken "the job failed for another reason"
holds "$(first log 'landfall-starpu-mpi: ')"
