#!/usr/bin/env bash
# M14. The job folder's file server stops. 4 s later, ranks that have a view and nothing pending
# close their nodes. That takes at most 6.8 s; the script allows 30. CONTROL=1: the keeper stops instead.
source "$(dirname "$0")/../harness/file_server.sh"
build program
file_server shared
export LANDFALL_JOB_DIR=$work/shared/job LANDFALL_INTERFACE=lo
mkdir -m 700 shared/job
landfall keeper shared/job >keeper.log 2>&1 & keeper=$!
for rank in 0 1; do LANDFALL_SIZE=2 LANDFALL_RANK=$rank ./program ask_and_close close_ms=4000 >$rank.log 2>&1 & done
expect 0.log waits; expect 1.log waits
if control; then kill -STOP $keeper; else kill -STOP $server; fi
touch go; expect 0.log closes; SECONDS=0
within 30 has 0.log 'has closed' || bug "close had not returned after 30 s"
holds "close returned after $SECONDS s"
