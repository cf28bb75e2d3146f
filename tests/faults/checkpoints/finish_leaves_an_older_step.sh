#!/usr/bin/env bash
# K4, K6: a model-made test. A job is killed after it has published step 2, so step 1 is still there. The next job restores
# step 2, and the seal of step 1 is unreadable while it calls `finish` (control: readable). No later job may get step 1.
source "$(dirname "$0")/../harness/disks.sh"
build saver
install -d -o 65534 run
run_as_user first.log -n 1 -- ./saver "folder=$work/run" to=1
older=$(echo "$work"/run/checkpoint-1-*)
run_as_user killed.log -n 1 -- strace -f -o /dev/null -P "$older" -e trace=rename -e inject=rename:signal=KILL \
  ./saver "folder=$work/run" to=2
[[ -f $older/sealed ]] || broken "step 1 has gone"
touch hold.finish
run_as_user second.log -n 2 -- ./saver "folder=$work/run" parts=1 finish=1 "hold=$work/hold" &
expect second.log 'waits before finish'
expect second.log 'restored step 2'
control || chmod 0 "$older/sealed"
rm hold.finish
wait
[[ ! -f $older/sealed ]] || chmod 644 "$older/sealed"
run_as_user third.log -n 1 -- ./saver "folder=$work/run"
[[ $(restored third.log) != 'restored step 1' ]] ||
  bug "$(last second.log 'finish failed|finished'), but it deleted step 2, and the next job restored step 1"
holds "$(last second.log 'finish failed|finished'), and the next job $(restored third.log)"
