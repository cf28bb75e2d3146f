#!/usr/bin/env bash
# K1, K4 ("never an older checkpoint"): a model-made test. A backup has step 1, and all files of the confirmed step 9 as a
# draft (control: as a checkpoint with a damaged part). `restore` fails, and the program starts from its beginning. A rank
# is killed after the first save. No save has succeeded, so step 9 must still be there, and step 1 must not be restored.
source "$(dirname "$0")/../harness/disks.sh"
build saver
run first.log -n 2 -- ./saver folder=run to=1 && mkdir -p shared/backup && cp -a run/. shared/backup || broken "the first job failed"
run second.log -n 2 -- ./saver folder=run to=9 || broken "the second job failed"
saved=$(echo run/checkpoint-9-*)
copy=shared/backup/checkpoint-0-${saved##*-}
! control || copy=shared/backup/${saved##*/}
cp -a "$saved" "$copy"
! control || truncate -s 10 "$copy/part-1"
touch hold.end
start log -n 2 --restart -- ./saver "folder=$work/shared/backup" to=1 anyway=1 hold=hold
expect log 'restore failed: bad_checkpoint'
expect log 'waits before end in view 1'
kill -KILL "$(pid_of log 1)"
expect log 'waits before end in view 2'
rm hold.end
wait
if has log 'restored step 1'; then
  bug "no save had succeeded, and the next view restored step 1 with no error; step 9 is $([[ -d $copy ]] && echo kept || echo deleted)"
fi
[[ -d $copy ]] || bug "no save had succeeded, and step 9 is deleted"
holds "$(restored log | cut -c 1-60)"
