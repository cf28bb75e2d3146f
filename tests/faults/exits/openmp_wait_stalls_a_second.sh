#!/usr/bin/env bash
# A4: a model-made test of one OpenMP task in block_on, on a team whose other worker has nothing to do.
# CONTROL=1 has one more worker.
source "$(dirname "$0")/../harness/processes.sh"
build stolen_wait -fopenmp
OMP_WAIT_POLICY=passive job 60 1 ./stolen_wait "$CONTROL"
slow=$(value slow)
[ -n "$slow" ] || broken "no result"
((slow < 3)) || bug "$slow of 5 barriers took a second each"
holds "the barriers did not stall"
