#!/usr/bin/env bash
# K1, F16: a model-made test. With a timeout of 60 s, rank 7 of eight is paused for 13 s (control: 3 s), which must cost
# only time. Meanwhile the others close. Nobody is lost, so rank 7 must restore the checkpoint.
source "$(dirname "$0")/../harness/disks.sh"
build leavers
LANDFALL_PEER_TIMEOUT=60 start log -n 8 -- ./leavers stay
for rank in {0..7}; do expect log "rank $rank: has step 1"; done
touch busy
kill -STOP "$(pid_of log 7)"
touch leave.{0..6}
have_closed() { (($(grep -c 'has closed in' log) == 7)); }
within "$(control && echo 3 || echo 13)" have_closed
kill -CONT "$(pid_of log 7)"
within 30 have_closed || broken "they did not close"
touch renew
expect log 'rank 7: (failed|has step 1 in view [2-9])'
has log 'rank 7: failed' && bug "after a pause within the timeout, the job $(first log 'rank 7: failed')"
holds "the checkpoint outlived the closes"
