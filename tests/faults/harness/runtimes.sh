#!/usr/bin/env bash
# shellcheck disable=SC2046  # Lists of words are split on purpose.
# StarPU-MPI, OpenMP and oneTBB.
source "$(dirname "${BASH_SOURCE[0]}")/../harness/base.sh"
export LANDFALL_INTERFACE=lo
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1
export STARPU_NCPU=1 STARPU_WORKERS_NOBIND=1 STARPU_SILENT=1 STARPU_HOME=$work
LIBRARY=$prefix/lib/liblandfall-starpu-mpi.so

# job SECONDS ARGUMENT...: landfall run, with its output in ./log.
job() { timeout -k 15 "$1" "$prefix/bin/landfall" run "${@:2}" >log 2>&1 </dev/null; }

# The version of StarPU that the library was built for.
starpu_mpi_version() { readelf -d "$LIBRARY" | sed -n 's/.*libstarpu-\([0-9.]*\)\.so.*/\1/p'; }

# build_mpi NAME [flags]: a StarPU-MPI program that knows nothing of Landfall, from NAME.c, as ./program.
build_mpi() {
  [ -f "$LIBRARY" ] || broken "the prefix has no library for StarPU-MPI"
  compile program mpicc -O1 -g "$here/$1.c" "${@:2}" $(pkg-config --cflags --libs "starpumpi-$(starpu_mpi_version)")
}

# mpi_job PRELOAD RANKS ARGUMENT...: the output goes to ./log. Returns 124 or 137 if it did not end.
# Each rank has a home of its own, since ranks that calibrate at once can spoil StarPU's files.
mpi_job() {
  timeout -k 5 "${LIMIT:-25}" mpirun -n "$2" --oversubscribe --bind-to none --mca pml ob1 \
    --mca btl self,tcp --mca btl_tcp_if_include lo --mca oob_tcp_if_include lo \
    sh -c 'STARPU_HOME=$STARPU_HOME/$OMPI_COMM_WORLD_RANK LD_PRELOAD=$0 exec ./program "$@"' \
    "$1" "${@:3}" >log 2>&1 </dev/null
}
all_right() { [ "$(grep -c '^rank [0-9]* is done' log)" = "$1" ] && ! grep -q WRONG log; }

# Landfall has no part in this run. It has failed by chance on crowded cores, so `compare` tries it three times.
is_right_on_mpi() { LIMIT=25 mpi_job '' "$@" && all_right "$1"; }

# compare RANKS REFUSAL ARGUMENT...: runs ./program on Debian's StarPU-MPI, where it must be right, and then on
# Landfall. There it must be right too, or end with a message of Landfall's that matches REFUSAL ('' for none).
compare() {
  local ranks=$1 refusal=$2 status line
  is_right_on_mpi "$ranks" "${@:3}" || is_right_on_mpi "$ranks" "${@:3}" || is_right_on_mpi "$ranks" "${@:3}" ||
    broken "the program is not right on StarPU-MPI itself"
  mpi_job "$LIBRARY" "$ranks" "${@:3}"
  status=$?
  tail -n 12 log
  line=$(grep -m1 WRONG log) && bug "right on StarPU-MPI; on Landfall (exit $status) $line"
  [ $status = 0 ] && all_right "$ranks" && holds "the same answer on StarPU-MPI and on Landfall"
  [ $status = 124 ] || [ $status = 137 ] && bug "right on StarPU-MPI; on Landfall it hangs (ended after ${LIMIT:-25} s)"
  [ "$CONTROL" = 0 ] && [ -n "$refusal" ] && line=$(grep -v 'peer is lost' log | grep -Eim1 "landfall-starpu-mpi: .*($refusal)") &&
    holds "refused: $line"
  line=$(grep -m1 'landfall-starpu-mpi: ' log)
  bug "right on StarPU-MPI; on Landfall it exits $status: ${line:-$(grep -Eim1 'signal|MPI_ERR|assert' log)}"
}

# arena_waits WHERE COUNT: runs arena_waits.cpp on an arena of two threads.
arena_waits() {
  local line
  build ../adapters/arena_waits -ltbb
  job 90 -n 2 -- ./arena_waits "$1" "$2" 2
  line=$(grep -o 'STUCK: .*' log) && bug "no callback has run for 12 s. ${line#STUCK: }"
  line=$(grep -o 'done: .*' log) && holds "${line#done: }"
  broken "no result"
}

# endless_wait CASE: runs that case of endless_waits.cpp.
endless_wait() {
  build ../adapters/endless_waits -fopenmp -ltbb
  timeout 10 ./endless_waits "$1" "$CONTROL" >log 2>&1
  local status=$?
  [ $status = 124 ] && bug "the later callback has not run after 10 s"
  [ $status = 134 ] && bug "the process has aborted"
  grep -qx 'done' log && holds "the later callback ran"
  broken "no result"
}

# shared_arguments RANKS CASE...: runs those cases of adapters/shared_arguments.cpp. Freed memory is overwritten.
shared_arguments() {
  local name lost=
  for name in "${@:2}"; do
    GLIBC_TUNABLES=glibc.malloc.tcache_count=0:glibc.malloc.perturb=85 OMP_WAIT_POLICY=passive \
      job 60 -n "$1" -- ./shared_arguments "$name"
    has log started || broken "$name: the team did not start"
    has log 'sum=36$' || lost+=" $name ($(first log 'sum=|signal|SIG'))"
  done
  [ -z "$lost" ] || bug "the tasks lost their arguments:$lost"
}
