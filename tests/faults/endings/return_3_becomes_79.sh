#!/usr/bin/env bash
# M15: a model-made test of a return of 3 from main, past a node with an unheard failure. CONTROL=1 calls exit(3).
# Known issue: the status is 79
source "$(dirname "$0")/../core/lib.sh"
build last_steps
job 30 1 ./last_steps own_status
[ "$(value receive)" = too_large ] || broken "the send did not fail"
[ "$status" = 3 ] || bug "the program ended with 3, and the status is $status"
holds "the status is 3"
