#!/usr/bin/env bash
# M15: a model-made test of exit(0) after an async_receive has failed with too_large. Its coroutine
# waits for the busy worker, or its Pending is held and has not been awaited.
# CONTROL=1 gives the receive a plain callback, which waits for the busy worker.
source "$(dirname "$0")/../harness/processes.sh"
build last_words
silent=
for form in awaited held; do
  rm -f counters
  job 30 2 ./last_words $form
  [[ $(value send) = too_large && -z $(value heard) && $status =~ ^(0|79)$ ]] || broken "no result"
  [ "$status" = 79 ] || silent+=" $form"
done
[ -z "$silent" ] || bug "nobody heard that the receive failed, and the status is 0:$silent"
holds "the status is 79"
