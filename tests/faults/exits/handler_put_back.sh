#!/usr/bin/env bash
# T7: a read-only buffer fails both ends with invalid_argument. Beforehand, a library puts back the
# SIGSEGV handler that it saved: with signal() after join, or with sigaction() from before join.
# CONTROL=1: no library touches the handler.
source "$(dirname "$0")/../harness/processes.sh"
build handlers
seen="" failed=0
for mode in signal before; do
  job 40 2 ./handlers $mode
  [ "$(value joined)" = 1 ] || broken "the job did not start"
  seen+="$mode: receive '$(value receive)', send '$(value send)', status $status; "
  [ "$(value receive) $(value send)" = "invalid_argument invalid_argument" ] || failed=1
done
[ $failed = 0 ] || bug "$seen"
holds "$seen"
