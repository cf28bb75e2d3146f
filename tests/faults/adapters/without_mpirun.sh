#!/usr/bin/env bash
# A StarPU-MPI program must run as a job of one when it is started directly. CONTROL=1 starts it with mpirun -n 1.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi cases
[ "$CONTROL" = 1 ] || mpi_job() {
  OMPI_MCA_pml=ob1 OMPI_MCA_btl=self OMPI_MCA_oob_tcp_if_include=lo \
    timeout -k 5 25 env LD_PRELOAD="$1" ./program "${@:3}" >log 2>&1 </dev/null
}
compare 1 'mpirun|launcher' alone
