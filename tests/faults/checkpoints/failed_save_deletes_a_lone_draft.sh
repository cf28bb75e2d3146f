#!/usr/bin/env bash
# "A run never saves over what it could not read": a model-made test. A backup has only the files of the confirmed step 1,
# or 9, as a draft (control: as a checkpoint with a damaged part). `restore` fails, and the program starts from its
# beginning. The files must stay as they are.
source "$(dirname "$0")/../harness/disks.sh"
build saver
export LANDFALL_SIZE=1
for step in 1 9; do
  rm -rf shared && ./saver folder=run to=$step >first.log 2>&1 && mkdir shared || broken "the first job failed"
  saved=$(echo run/checkpoint-$step-*)
  copy=shared/checkpoint-0-${saved##*-}
  ! control || copy=shared/${saved##*/}
  cp -a "$saved" "$copy"
  ! control || truncate -s 10 "$copy/part-0"
  before=$(contents shared)
  ./saver "folder=$work/shared" to=1 finish=1 anyway=1 >log 2>&1
  [[ $(contents shared) == "$before" ]] || bug "the job $(restored log | cut -c 1-40), and step $step is deleted"
  was_refused log || bug "$(last log 'saved|failed|finished')"
done
holds "steps 1 and 9 are kept"
