#!/usr/bin/env bash
# Two ranks of three call exit(0) in the middle of the work, and the third asks for another view. With --min-ranks 2 the job must end,
# and say why. CONTROL: only one leaves.
source "$(dirname "$0")/../harness/hosts.sh"
build program
steps=2000 leavers=(1 2)
control && steps=60 leavers=(1)
OBLIGES=1 STEPS=$steps start log -n 3 --min-ranks 2 -- ./program commits
expect log 'view 1 of 3'
for rank in "${leavers[@]}"; do kill -s TERM "$(<"joined.$rank")"; done
within 25 gone "$job" || bug "the job goes on in $(last log 'view [0-9]')"
wait "$job"
code=$?
if control; then
  ((code == 0)) || bug "two ranks finished, but the job gave $code"
elif ((code != 1)) || ! has log 'rank 1 has exited with 0'; then
  bug "the job gave $code: $(last log '^landfall:')"
fi
holds "the job gave $code"
