#!/usr/bin/env bash
# A4: a model-made test of a task that waits for a block after finish. CONTROL=1 finishes after the tasks.
source "$(dirname "$0")/../harness/stores.sh"
build team_wait -fopenmp
LIMIT=20 run -n 2 -- ./team_wait
verdict
