#!/usr/bin/env bash
# M10: a model-made test of a cancel of a send, and of a receive, that has already failed because
# of a bad supplied buffer. "Cancelling a finished operation: nothing happens".
# CONTROL=1 leaves the cancel out.
source "$(dirname "$0")/../harness/processes.sh"
build supplied_buffers
wrong=
for side in send receive; do
  job 30 2 ./supplied_buffers $side
  [[ $status = 0 && $(value refusal) = invalid_argument ]] || broken "no result"
  [ "$(value received)" = 0,222 ] || wrong+=" $(value received) after the $side's cancel;"
done
[ -z "$wrong" ] || bug "a message went to the wrong receive:$wrong it should be 0,222"
holds "the second message went to the second receive"
