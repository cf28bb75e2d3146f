#!/usr/bin/env bash
# A model-made test. A job saves in memory, does all its work, and each rank returns 0 with no `finish`. One is paused for 7 s just
# then. Nobody will ever need the checkpoint, so the job must give 0. The control has no pause.
source "$(dirname "$0")/../harness/disks.sh"
build saver
touch hold.end
start log -n 4 -- ./saver to=2 hold=hold quiet=1
for rank in 0 1 2 3; do expect log "rank $rank: waits before end"; done
control || kill -s STOP "$(pid_of log 3)"
rm hold.end
control || { sleep 7 && kill -s CONT "$(pid_of log 3)"; }
wait $job || bug "every rank returned 0, and the job gave $?: $(first log 'this process fails')"
holds "the job gave 0"
