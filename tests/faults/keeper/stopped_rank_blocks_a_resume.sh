#!/usr/bin/env bash
# A model-made test. One of four ranks stays stopped. The others exit when they lose it, and leave the recovery to `--restart`. All that
# the job has saved is in its folder, so no last copy is at stake, and it must resume. In the control the rank is killed instead.
source "$(dirname "$0")/../harness/disks.sh"
build ../checkpoints/saver
touch hold.3
start log -n 4 --restart -- ./saver folder=saves to=3 hold=hold once=1
for rank in 0 1 2 3; do expect log "rank $rank: waits before 3"; done
if control; then kill -s KILL "$(pid_of log 1)"; else kill -s STOP "$(pid_of log 1)"; fi
expect log 'gives up'
rm hold.3
within 60 has log 'saved step 3' || bug "60 s later the job has not gone on: $(last log '^landfall')"
holds "the job went on"
