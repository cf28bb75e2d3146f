#!/usr/bin/env bash
# M14: a model-made test. Of 4 ranks that have saved in memory, rank 0 is stopped (control: none is),
# and rank 2 closes.
# Busy: it times a close that works on hundreds of MB.
source "$(dirname "$0")/../harness/disks.sh"
build leavers
start log -n 4 -- ./leavers stay bytes=100000000
for rank in 0 1 2 3; do expect log "rank $rank: has step 1"; done
control || kill -STOP "$(pid_of log 0)"
touch leave.2
expect log 'has closed' 60
ms=$(first log 'has closed' | tr -dc 0-9)
((ms <= 6800)) || bug "close took $ms ms"
holds "it closed in $ms ms"
