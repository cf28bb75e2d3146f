#!/usr/bin/env bash
# In a job with both levels, one of two ranks stays stopped, and the other is killed. The job must resume from its folder. In the control
# both are killed.
# Known issue: the job has not gone on
# Heavy: it waits out the 30 s of a last copy.
source "$(dirname "$0")/../harness/disks.sh"
build ../checkpoints/saver
export LANDFALL_PEER_TIMEOUT=2
touch hold.3
start log -n 2 --restart -- ./saver folder=saves every=1 to=3 hold=hold quiet=1
for rank in 0 1; do expect log "rank $rank: waits before 3"; done
within 20 compgen -G 'saves/checkpoint-[1-9]*' >/dev/null || broken "no save has reached the folder"
pids=("$(pid_of log 0)" "$(pid_of log 1)")
kill -s STOP "${pids[@]}"
kill -s KILL "${pids[@]::1+CONTROL}"
rm hold.3
within 45 has log 'saved step 3' || bug "the job has not gone on: $(last log '^landfall')"
holds "the job went on"
