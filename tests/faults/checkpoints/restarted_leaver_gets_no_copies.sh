#!/usr/bin/env bash
# K1: a model-made test. Rank 1 closes, fails and is restarted (control: it is killed instead). Rank 0 closes once both
# have the next view, before its `restore`. It must hand its copies to the replacement.
source "$(dirname "$0")/../harness/disks.sh"
build leavers
# shellcheck disable=SC2016  # Each rank's shell expands it.
start log -n 2 --restart --stage one -- sh -c './leavers stay quitter=0 && [ "$LANDFALL_RANK" = 0 ]'
for rank in 0 1; do expect log "rank $rank: has step 1"; done
if control; then kill -KILL "$(pid_of log 1)"; else touch leave.1; fi
expect log 'rank 1: (failed|has step 1 in view [3-9])' 60
has log 'rank 0: view 2 has 2 members' || broken "view 2 began without the replacement"
has log 'rank 1: failed' && bug "rank 0 $(first log 'rank 0: has closed'), and the job $(first log 'rank 1: failed')"
holds "the replacement had the copies"
