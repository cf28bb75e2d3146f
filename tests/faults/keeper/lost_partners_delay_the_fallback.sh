#!/usr/bin/env bash
# Two ranks of six, which have both copies of some parts, fall silent for good. The folder has an older step, and the work must go on
# within 20 s. In the control they share no part.
# Known issue: nothing was restored in 20 s
source "$(dirname "$0")/../harness/base.sh"
build ../checkpoints/saver
export LANDFALL_PEER_TIMEOUT=2
touch hold.end
start log -n 6 --min-ranks 4 -- ./saver folder=saves every=3600000 to=2 hold=hold
expect log 'waits before end'
within 20 compgen -G 'saves/checkpoint-1-*' >/dev/null || broken "the first save has not reached the folder"
kill -s STOP "$(pid_of log 1)" "$(pid_of log $((4 + CONTROL)))"
within 20 has log 'restored step' || bug "nothing was restored in 20 s"
holds "the work went on"
