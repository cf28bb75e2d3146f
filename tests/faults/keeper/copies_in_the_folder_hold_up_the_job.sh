#!/usr/bin/env bash
# Two ranks of six, which have both copies of some parts, stay stopped. The folder has the same step, so nobody may wait 30 s more for
# them. In the control they share no part.
source "$(dirname "$0")/../harness/base.sh"
build ../checkpoints/saver
export LANDFALL_PEER_TIMEOUT=2
touch hold.end
start log -n 6 --min-ranks 4 -- ./saver folder=saves every=1 to=1 hold=hold
expect log 'waits before end'
is_written() { compgen -G 'saves/checkpoint-1-*' && ! compgen -G 'saves/checkpoint-start-*'; } >/dev/null
within 20 is_written || broken "the save has not reached the folder"
kill -s STOP "$(pid_of log 1)" "$(pid_of log $((4 + CONTROL)))"
within 20 has log 'restored step 1' || bug "nothing was restored in 20 s: $(last log .)"
holds "step 1 was restored"
