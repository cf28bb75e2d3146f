#!/usr/bin/env bash
# A receive's source has left, and that failure waits behind a long task at exit(0). The process must fail, unless it has given the
# receive up by a cancel or a close. CONTROL=1 runs only those two.
source "$(dirname "$0")/../harness/processes.sh"
build left_source
for last_step in cancel close nothing; do
  [[ $last_step == nothing ]] && expected=79 || expected=0
  control && ((expected != 0)) && continue
  job 30 2 ./left_source $last_step
  ((status == expected)) || bug "after $last_step, the job gave $status"
done
holds "only a receive that was given up left the status 0"
