#!/usr/bin/env bash
# K1: a model-made test. The network is out for 9 s (control: not at all) while four ranks compute.
# After it has healed, ranks 1 and 3 close, and the others ask for the next view. Nobody crashes.
source "$(dirname "$0")/../harness/disks.sh"
build leavers
start log -n 4 -- ./leavers stay
for rank in 0 1 2 3; do expect log "rank $rank: has step 1"; done
touch busy
control || { ip link set lo down; sleep 9; ip link set lo up; sleep 2; }
touch leave.1 leave.3
for rank in 1 3; do expect log "rank $rank: has closed"; done
touch renew
expect log 'rank 0: (failed|has step 1 in view [2-9])'
has log 'rank 0: failed' && bug "rank 1 $(first log 'rank 1: has closed'), and the job $(first log 'rank 0: failed')"
holds "the checkpoint outlived both closes"
