#!/usr/bin/env bash
# Two ranks of six, which have both copies of some parts, fall silent for good. The job writes its folder every 20 s, and that is one
# step behind. Doing that again is quicker than a wait of 30 s, so the work must go on within 20 s. In the control they share no part.
source "$(dirname "$0")/../harness/base.sh"
build ../checkpoints/saver
export LANDFALL_PEER_TIMEOUT=2
touch hold.2 hold.end
start log -n 6 --min-ranks 4 -- ./saver folder=saves every=20000 to=2 hold=hold
expect log 'waits before 2'
is_written() { compgen -G 'saves/checkpoint-1-*' && ! compgen -G 'saves/checkpoint-start-*'; } >/dev/null
within 20 is_written || broken "the first save has not reached the folder"
rm hold.2
expect log 'waits before end'
kill -s STOP "$(pid_of log 1)" "$(pid_of log $((4 + CONTROL)))"
within 20 has log "restored step $((1 + CONTROL))" || bug "nothing was restored in 20 s: $(last log .)"
holds "the work went on"
