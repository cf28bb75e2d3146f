#!/usr/bin/env bash
# Three ranks of four close while the fourth is paused, and two of them take last copies along. Those must be told so, and the fourth
# must fail when it goes on. The control has no pause.
source "$(dirname "$0")/../harness/disks.sh"
build leavers
export LANDFALL_PEER_TIMEOUT=2
start log -n 4 -- ./leavers stay checks=1
for rank in 0 1 2 3; do expect log "rank $rank: has step 1"; done
pid=$(pid_of log 3)
control || kill -s STOP "$pid"
touch busy leave.{0,1,2}
for rank in 0 1 2; do expect log "rank $rank: has closed"; done
kill -s CONT "$pid"
touch renew
expect log 'rank 3: (failed|has step 1 in view [2-9])'
touch leave.3
wait $job && status=0 || status=$?
control && ((status == 0)) && ! has log 'close failed' && holds "the checkpoint outlived the closes"
has log 'rank [02]: close failed.*last copies' || bug "every close succeeded, and $(last log 'rank 3')"
((status != 0)) || bug "the job gave 0"
holds "the leavers were told, and the job failed"
