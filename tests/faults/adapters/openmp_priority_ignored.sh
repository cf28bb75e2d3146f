#!/usr/bin/env bash
# With OMP_MAX_TASK_PRIORITY=1 a callback must pass 9,000 queued tasks of 5 ms. CONTROL=1 has the same work in 200 tasks.
source "$(dirname "$0")/../harness/runtimes.sh"
build openmp_queued -fopenmp
[ "$CONTROL" = 1 ] && count=200 || count=9000
# The ranks are started by hand, since landfall run would end the survivor 10 s after the kill.
export OMP_MAX_TASK_PRIORITY=1 OMP_WAIT_POLICY=passive LANDFALL_SIZE=2 LANDFALL_JOB_DIR=$work/job LANDFALL_JOB_ID=queued
mkdir -m 700 job
(LANDFALL_RANK=0 timeout -s KILL 60 ./openmp_queued "$count"; true) >/dev/null 2>&1 &
LANDFALL_RANK=1 timeout -s KILL 60 ./openmp_queued "$count" >log 2>&1
wait
cat log
line=$(grep -o 'the error came .*' log) || broken "no error came"
read -r _ _ _ seconds _ <<<"$line"
[ "${seconds%.*}" -lt 10 ] && holds "$line" || bug "$line"
