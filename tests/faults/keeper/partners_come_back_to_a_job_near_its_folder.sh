#!/usr/bin/env bash
# Two ranks of six, which have both copies of some parts, fall silent for 15 s. The job writes its folder every 25 s, and that is one
# step behind. The work must go on from the confirmed step all the same. In the control they share no part.
source "$(dirname "$0")/../harness/base.sh"
build ../checkpoints/saver
export LANDFALL_PEER_TIMEOUT=2
touch hold.2 hold.end
start log -n 6 --min-ranks 4 -- ./saver folder=saves every=25000 to=2 hold=hold
expect log 'waits before 2'
is_written() { compgen -G 'saves/checkpoint-1-*' && ! compgen -G 'saves/checkpoint-start-*'; } >/dev/null
within 20 is_written || broken "the first save has not reached the folder"
rm hold.2
expect log 'waits before end'
partners=("$(pid_of log 1)" "$(pid_of log $((4 + CONTROL)))")
kill -s STOP "${partners[@]}"
sleep 15
kill -s CONT "${partners[@]}" 2>/dev/null
within 40 has log 'restored step' || bug "nothing was restored: $(last log .)"
! has log 'restored step 1' || bug "step 2 was confirmed, and the job went back to step 1"
holds "the work went on from step 2"
