#!/usr/bin/env bash
# A4: a model-made test of block_on in a task's own parallel region, after finish.
# CONTROL=1 has no such region.
source "$(dirname "$0")/../harness/stores.sh"
build ordered_teams -fopenmp
OMP_WAIT_POLICY=passive run -n 1 -- ./ordered_teams nested
verdict
