#!/usr/bin/env bash
# A model-made test of checkpoints.md, "start from the beginning: the next save then takes its place". A backup has step 1
# (control: it has not) and the draft of step 3. `restore` says that a checkpoint is missing. The program starts from
# its beginning, and must be able to save.
# Known issue: save 1 failed: invalid_argument
source "$(dirname "$0")/../saves/lib.sh"
build ../saves/saver
run first.log -n 2 -- ./saver folder=run to=1 && mkdir backup || broken "the first job failed"
control || cp -a run/. backup
run second.log -n 2 -- ./saver folder=run to=3 || broken "the second job failed"
for saved in run/checkpoint-3-*; do cp -a "$saved" "backup/checkpoint-0-${saved##*-}"; done
run log -n 2 -- ./saver folder=backup to=2 anyway=1
! has log 'save . failed|invalid_argument' || bug "after a new beginning, $(first log 'save . failed|invalid_argument')"
has log 'saved step 2' || broken "nothing was saved"
holds "the job saved step 2"
