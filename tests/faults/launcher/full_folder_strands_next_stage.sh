#!/usr/bin/env bash
# A model-made test of views.md, "later stages of a script start without it". Under --min-ranks, rank 2 is killed while the
# job folder's disk is full for a moment. There is room again long before the next stage. CONTROL: the disk is never full.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 3 600
two_stages
{ mkdir disk && mount -t tmpfs -o size=4m none disk; } || broken "no disk"
LANDFALL_JOIN_TIMEOUT=8s start log -n 3 --min-ranks 2 --job-dir disk/job -- ./stages
expect log 'saved [0-9]'
victim=$(pid_of 2)
control || { while [[ ! -e enough ]]; do cat /dev/zero; touch full; done >disk/filler 2>/dev/null & }
filler=$!
control || within 10 test -e full || broken "the disk did not fill"
kill -s KILL "$victim"
expect log 'goes on with 2 ranks'
control || { sleep 1 && touch enough && wait "$filler" && rm disk/filler; }
expect log 'has done stage one'
wait "$job" || bug "the job gave $?: $(first log 'to join')"
holds "the second stage ran without rank 2"
