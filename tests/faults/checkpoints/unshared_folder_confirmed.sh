#!/usr/bin/env bash
# K1, K5. Rank 1 has a disk of its own at the folder's path. The state is one part, which rank 0 saves and
# all restore, as in the tomography example. The save must fail, or else the checkpoint must be restorable.
source "$(dirname "$0")/../harness/disks.sh"
build saver
control && own_disk none || own_disk 1
program=("${apart[@]}" ./saver "folder=$work/shared/run" parts=1 all=1)
run first.log -n 2 -- "${program[@]}" to=1
if ! has first.log 'saved step 1'; then
  ! control && has first.log 'failed: (save_skipped|try_again).*all hosts must share' && holds "$(first first.log failed)"
  broken "the first job saved nothing"
fi
run second.log -n 2 -- "${program[@]}"
[[ $(restored second.log) == 'restored step 1' ]] && holds "step 1 was confirmed and restored"
bug "step 1 was confirmed in a folder that is not shared; on the same hosts, $(restored second.log)"
