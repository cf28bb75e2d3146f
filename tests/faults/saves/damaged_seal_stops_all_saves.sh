#!/usr/bin/env bash
# checkpoints#the-calls: after `bad_checkpoint` from restore, "Repair it, or start from the beginning". One byte of
# one file is changed, for each file in turn. The program starts from the beginning, and its saves must then work.
source "$(dirname "$0")/lib.sh"
build saver
run first.log -n 2 -- ./saver "folder=$work/run" to=1
expect first.log 'saved step 1' 1
for file in $(cd run && find . -type f -size +0 | sort); do
  rm -rf copy && cp -a run copy
  control || printf X | dd "of=copy/$file" bs=1 seek=$(($(stat -c %s "copy/$file") / 2)) conv=notrunc status=none
  run second.log -n 2 -- ./saver "folder=$work/copy" to=3 anyway=1
  run third.log -n 2 -- ./saver "folder=$work/copy"
  [[ $(restored third.log) == 'restored step 3' ]] ||
    bug "with a damaged ${file##*/}, the job started from the beginning, but $(last second.log failed)"
done
holds "each job saved step 3, and the next restored it"
