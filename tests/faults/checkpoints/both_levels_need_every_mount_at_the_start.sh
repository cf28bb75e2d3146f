#!/usr/bin/env bash
# A model-made test of "some hosts lack the mount: saves stay in memory, with a warning". A new job keeps both levels, and one rank
# lacks the mount from the start. In the control all have it.
source "$(dirname "$0")/../harness/disks.sh"
build saver
control && own_disk none || own_disk 1
run log -n 3 -- "${apart[@]}" ./saver folder=shared/saves every=100 to=3 finish=1 ||
  bug "the job gave $?: $(first log failed)"
has log 'saved step 3' || bug "$(first log failed)"
holds "the job saved and finished"
