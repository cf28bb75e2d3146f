#!/usr/bin/env bash
# K4, and "a run never saves over what it could not read". One byte of one file is changed, for each file in turn. The
# program starts from the beginning all the same. It must change nothing, so that the folder resumes once it is repaired.
source "$(dirname "$0")/../harness/disks.sh"
build saver
run first.log -n 2 -- ./saver "folder=$work/run" to=1
expect first.log 'saved step 1' 1
control && holds "no file was damaged"
for file in $(cd run && find . -type f -size +0 | sort); do
  rm -rf copy && cp -a run copy
  printf X | dd "of=copy/$file" bs=1 seek=$(($(stat -c %s "copy/$file") / 2)) conv=notrunc status=none
  before=$(contents copy)
  run second.log -n 2 -- ./saver "folder=$work/copy" to=3 finish=1 anyway=1
  was_refused second.log && [[ $(contents copy) == "$before" ]] ||
    bug "with a damaged ${file##*/}, the job $(last second.log 'saved|failed|finished')"
  cp "run/$file" "copy/$file"
  run third.log -n 2 -- ./saver "folder=$work/copy" to=3
  has third.log 'restored step 1' && has third.log 'saved step 3' ||
    bug "with ${file##*/} repaired, the job $(last third.log 'restore|failed')"
done
holds "no job changed a damaged folder, and each repaired one resumed"
