#!/usr/bin/env bash
# V4. The job folder's file server stops. next_view must complete, with a view or with no_keeper, in
# 9 s; the script allows 30. CONTROL=1: the keeper stops instead.
source "$(dirname "$0")/../harness/file_server.sh"
build program
file_server shared
export LANDFALL_JOB_DIR=$work/shared/job LANDFALL_INTERFACE=lo
mkdir -m 700 shared/job
landfall keeper shared/job >keeper.log 2>&1 & keeper=$!
for rank in 0 1; do LANDFALL_SIZE=2 LANDFALL_RANK=$rank ./program ask_and_close ask=1 close_ms=60000 >$rank.log 2>&1 & done
expect 0.log waits; expect 1.log waits
if control; then kill -STOP $keeper; else kill -STOP $server; fi
touch go; SECONDS=0
within 30 has 0.log next_view: || bug "next_view had not completed after 30 s, and nothing was logged: $(last 0.log .)"
holds "after $SECONDS s, $(first 0.log next_view:)"
