#!/usr/bin/env bash
# A healthy rank must not be lost because one block makes 130,000 tasks ready. CONTROL=1 has a tenth of them.
# StarPU-MPI itself takes half a minute over this, so the script leaves that run out.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi cases
# On a core of its own, the thread that pushes the tasks keeps StarPU's lock from the worker. The sorted list
# then grows to its full length, which takes minutes.
taskset -cp "$(awk '{print $39}' /proc/self/stat)" $$ >/dev/null
STARPU_SCHED=dmdas LIMIT=95 mpi_job "$LIBRARY" 2 many_readers
status=$?
[ $status = 0 ] && all_right 2 && holds "the job ended with the right value"
line=$(grep -m1 'landfall-starpu-mpi: .*lost' log) && bug "exit $status with no fault: $line"
broken "exit $status"
