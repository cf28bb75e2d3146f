#!/usr/bin/env bash
# K3. Rank 0 runs `master` and the others `worker`, with one subject. Rank 0 is killed between joining and its first
# restore (control: after that). The others save step 3. The same command must then resume from it.
source "$(dirname "$0")/../harness/disks.sh"
build saver
cp saver master && cp saver worker && mkfifo full && exec 3<>full && touch hold.1
program='[ "$LANDFALL_RANK" != 0 ] || exec ./master "$@" >>"$0"; exec ./worker "$@"'
# Rank 0 prints a line after it has joined, so a full pipe holds it there.
control || head -c 65536 /dev/zero >full
start first.log -n 3 --min-ranks 2 -- sh -c "$program" full "folder=$work/run" subject=survey to=3 hold=hold
if control; then expect first.log 'waits before 1'; else expect first.log 'rank 2: has pid' && sleep 0.5; fi
kill -KILL "$(pgrep -P "$job" -x master)"
rm hold.1
expect first.log 'saved step 3'
within 20 gone "$job" || broken "the first job did not end"
run second.log -n 3 -- sh -c "$program" /dev/null "folder=$work/run" subject=survey
[[ $(restored second.log) == 'restored step 3' ]] && holds "restored step 3"
bug "the same command's $(restored second.log)"
