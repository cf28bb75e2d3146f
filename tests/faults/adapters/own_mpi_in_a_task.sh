#!/usr/bin/env bash
# A9: a model-made test of a task that calls MPI under MPI_THREAD_SERIALIZED, while a send of its
# result waits for it and the main thread is in starpu_task_wait_for_all. Open MPI uses UCX, which
# takes no locks at that level. CONTROL=1 posts the send after the task.
# CASE=thread calls MPI on the main thread, while another is in starpu_data_acquire.
source "$(dirname "$0")/../harness/runtimes.sh"
mpi_job() {
  UCX_TLS=self,posix timeout -k 5 "${LIMIT:-25}" mpirun -n "$2" --oversubscribe --bind-to none --mca pml ucx \
    --mca pml_ucx_tls any --mca pml_ucx_devices any --mca btl self --mca oob_tcp_if_include lo \
    sh -c 'STARPU_HOME=$STARPU_HOME/$OMPI_COMM_WORLD_RANK LD_PRELOAD=$0 exec ./program "$@"' \
    "$1" "${@:3}" >log 2>&1 </dev/null
}
build_mpi own_mpi
LIMIT=15 compare 2 '' "${CASE:-task}"
