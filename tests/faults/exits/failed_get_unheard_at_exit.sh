#!/usr/bin/env bash
# A model-made test of a failed get whose callback is still queued at exit(0). CONTROL=1: the worker is free.
source "$(dirname "$0")/../harness/processes.sh"
build last_steps
job 30 2 ./last_steps failed_get
has log '^\[1\] exits' || broken "rank 1 did not get to its exit"
[ "$(value heard)" != too_large ] || holds "the callback heard of the failure"
[ "$status" != 0 ] || bug "the get's failure was never heard, and the status is 0"
[ "$status" = 79 ] || broken "the status is $status"
holds "the status is 79"
