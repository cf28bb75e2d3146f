#!/usr/bin/env bash
# A folder has an archive of a checkpoint, and another has a link to the right folder. No job may start from the beginning in either.
# In the control both are empty.
source "$(dirname "$0")/../harness/disks.sh"
build saver
run first.log -n 2 -- ./saver folder=saves to=3
expect first.log 'saved step 3' 1
mkdir packed linked
name=$(basename saves/checkpoint-3-*)
control || { tar -C saves -cf "packed/$name.tar" "$name" && ln -s "$work/saves" linked; } || broken "cannot fill the folders"
for folder in packed linked; do
  run $folder.log -n 2 -- ./saver folder=$folder
  control || has $folder.log "bad_checkpoint.*$folder/" || bug "in $folder, the next job $(restored $folder.log)"
done
holds "both jobs were refused"
