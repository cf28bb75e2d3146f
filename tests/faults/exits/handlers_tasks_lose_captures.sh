#!/usr/bin/env bash
# A5: a model-made test of OpenMP tasks that use the captures of a subscription's handler, or of an
# offer handler, which is cancelled after its last message. CONTROL=1 does not cancel it.
source "$(dirname "$0")/../harness/processes.sh"
build handler_tasks -fopenmp
wrong=
for kind in messages offers; do
  OMP_WAIT_POLICY=passive job 40 2 ./handler_tasks $kind
  [ "$status" = 139 ] && bug "tasks read freed captures, and crashed"
  [[ $status = 0 && $(value run) = ok ]] || broken "no result"
  [ "$(value sum)" = 12 ] || wrong+=" $(value sum) for $kind;"
done
[ -z "$wrong" ] || bug "tasks read freed captures, and run succeeded. The sum is$wrong not 12"
holds "the sums are right"
