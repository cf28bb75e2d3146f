#!/usr/bin/env bash
# A model-made test of a handler that calls a Callback which makes an OpenMP task, under an OrderedQueue.
# CONTROL=1 calls the same lambda directly.
source "$(dirname "$0")/../harness/stores.sh"
build ordered_teams -fopenmp
OMP_WAIT_POLICY=passive run -n 1 -- ./ordered_teams order
verdict
