#!/usr/bin/env bash
# M14: a model-made test. Of two ranks that have saved in memory, rank 1 closes. Rank 0 is stopped (control: it is not) in
# the 2 s for which rank 1 waits to hear who else leaves.
# Busy: it times a close that works on hundreds of MB.
source "$(dirname "$0")/../harness/disks.sh"
build leavers
start log -n 2 -- ./leavers stay bytes=100000000
for rank in 0 1; do expect log "rank $rank: has step 1"; done
touch leave.1
expect log 'rank 1: closes'
sleep 1
control || kill -STOP "$(pid_of log 0)"
expect log 'has closed' 60
ms=$(first log 'has closed' | tr -dc 0-9)
((ms <= 6800)) || bug "close took $ms ms"
holds "it closed in $ms ms"
