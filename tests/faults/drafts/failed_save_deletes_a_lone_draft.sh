#!/usr/bin/env bash
# checkpoints.md, "until then, the previous checkpoint is kept": a model-made test. A backup has only the files of the
# confirmed step 9, as a draft (control: as a checkpoint with a damaged part). `restore` fails, and the program starts
# from its beginning. It is killed in its first save. No save has succeeded, so step 9 must still be there.
# Known issue: no save had succeeded, and step 9 is deleted
source "$(dirname "$0")/../saves/lib.sh"
build ../saves/saver
build_disk_fault
LANDFALL_SIZE=1 ./saver folder=run to=9 >first.log 2>&1 && mkdir shared || broken "the first job failed"
saved=$(echo run/checkpoint-9-*)
copy=shared/checkpoint-0-${saved##*-}
! control || copy=shared/${saved##*/}
cp -a "$saved" "$copy"
! control || truncate -s 10 "$copy/part-0"
touch hold.1
fault 0 kill flush 2
LANDFALL_RANK=0 LANDFALL_SIZE=1 "${faulty[@]}" ./saver "folder=$work/shared" to=1 anyway=1 hold=hold >log 2>&1 &
expect log 'waits before 1'
touch armed && rm hold.1
wait $! 2>/dev/null
has log 'restore failed: bad_checkpoint' && has log 'begins step 1' && [[ -e armed.fired ]] && ! has log 'saved step' ||
  broken "the job was not killed in its first save"
[[ -d $copy ]] || bug "no save had succeeded, and step 9 is deleted"
holds "step 9 is kept"
