#!/usr/bin/env bash
# M13: a model-made test. An exit handler from before the `Checkpoints` drains a pending save in
# memory, finishes and closes. CONTROL=1 calls the same function at the end of `main`.
source "$(dirname "$0")/../harness/disks.sh"
build tidy_exit
run log -n 2 -- ./tidy_exit "$CONTROL" && holds "the exit handler saw the save through"
has log 'shutdown: ' || broken "no handler ran"
bug "with no fault, the job failed in its $(first log 'shutdown: ')"
