#!/usr/bin/env bash
# M14, M15: a model-made test of close and exit(0) after a starpu::send with no callback has failed,
# while a task still has its handle. CONTROL=1 posts a plain send with no callback.
source "$(dirname "$0")/../harness/runtimes.sh"
read -ra starpu <<<"$(pkg-config --cflags --libs starpu-1.3)"
build starpu_exit "${starpu[@]}"
ulimit -c 0
job 60 -n 2 -- ./starpu_exit
status=$?
{ has log posted=1 && [ $status != 124 ]; } || broken "no result"
[ $status = 0 ] && bug "the send failed, close reported nothing, and the status is 0"
holds "the status is $status"
