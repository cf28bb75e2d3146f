#!/usr/bin/env bash
# One of four ranks stays stopped, and the others exit when they lose it. It may have last copies, so it gets 30 s more. Then the job
# must resume from its folder. In the control the rank is killed instead.
# Heavy: it waits out those 30 s.
source "$(dirname "$0")/../harness/disks.sh"
build ../checkpoints/saver
export LANDFALL_PEER_TIMEOUT=2
touch hold.3
start log -n 4 --restart -- ./saver folder=saves every=1 to=3 hold=hold once=1
for rank in 0 1 2 3; do expect log "rank $rank: waits before 3"; done
within 20 compgen -G 'saves/checkpoint-[1-9]*' >/dev/null || broken "no save has reached the folder"
if control; then kill -s KILL "$(pid_of log 1)"; else kill -s STOP "$(pid_of log 1)"; fi
expect log 'gives up'
rm hold.3
control || { sleep 20 && ! has log 'stays stopped'; } || bug "too soon: $(first log 'stays stopped')"
within 40 has log 'saved step 3' || bug "the job has not gone on: $(last log '^landfall')"
holds "the job went on"
