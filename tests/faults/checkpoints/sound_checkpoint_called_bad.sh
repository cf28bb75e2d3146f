#!/usr/bin/env bash
# K1, K4: a model-made test. One rank is short of memory during one `restore`, in memory and then with a folder. That must
# give `try_again`, and a program that starts from its beginning all the same must not replace the checkpoint.
source "$(dirname "$0")/../harness/disks.sh"
build short_of_room
patience=90
for folder in '' saves; do
  run log -n 4 -- ./short_of_room "$folder"
  has log 'view 1 saved: ok' && has log 'view 3 restored' || broken "the job did not reach view 3"
  has log 'view 3 restored step 1000' || bug "$(first log 'view 2 restored'); then $(first log 'view 3 restored')"
  control || has log 'view 2 restored step 0: try_again' || bug "$(first log 'view 2 restored')"
done
holds "step 1000 is kept"
