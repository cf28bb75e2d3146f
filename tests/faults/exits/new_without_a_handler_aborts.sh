#!/usr/bin/env bash
# A moment without memory costs only time, whatever the program's `operator new` is like.
# CONTROL=1: no allocation fails.
# Known issue: aborted
source "$(dirname "$0")/../harness/processes.sh"
build plain_new
job 40 2 ./plain_new
[ "$(value joined)" = 1 ] || broken "the job did not start"
! grep -q 'lf-control.*out of memory' log || bug "one failed allocation aborted the rank"
[ "$status $(value receive)" = "0 ok" ] || broken "no result"
holds "the tile came"
