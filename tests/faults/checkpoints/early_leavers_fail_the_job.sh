#!/usr/bin/env bash
# Release 0.4 lets a program do without `finish`. Four ranks save in memory. Ranks 1 and 3 are then done, and exit with 0.
# Rank 2 works for 4 s more (control: 0.5 s), and sends its result to rank 0. There is no fault, so the job must succeed.
source "$(dirname "$0")/../harness/disks.sh"
build habits
control && ms=500 || ms=4000
run job.log -n 4 -- ./habits leave "ms=$ms"
status=$?
((status == 0)) && has job.log 'has the result' && holds "rank 0 has the result"
bug "with no fault, the job gave $status: $(first job.log failed)"
