#!/usr/bin/env bash
# V9 ("later stages start without it"). In the first of two stages, rank 2 throws. That destroys its
# node, and it exits with 1 half a second later. CONTROL=1: it is killed instead.
source "$(dirname "$0")/../harness/file_server.sh"
build program
how=throw; control && how="kill"
LANDFALL_JOIN_TIMEOUT=20 run job.log -n 3 --min-ranks 2 -- sh -c "
  LANDFALL_STAGE=one ./program steps steps=40 name=one fails=2 how=$how tidy_ms=${TIDY_MS:-500} &&
  LANDFALL_STAGE=two ./program steps steps=5 name=two"
status=$?
has job.log 'goes on with 2 ranks' && has job.log 'done one' || broken "the first stage did not go on without rank 2"
((status == 0)) && has job.log 'done two' && holds "the second stage ran without rank 2"
bug "the job went on without rank 2, but ended with $status: $(first job.log 'failed: .*join')"
