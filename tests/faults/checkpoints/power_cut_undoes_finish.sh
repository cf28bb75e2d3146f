#!/usr/bin/env bash
# K6. The folder is on ext4 in an image file. A copy of that image is the disk after a power cut. One copy is taken
# after a save, and one after `finish` (control: after `finish` and `sync`). They must give that step, and `fresh`.
source "$(dirname "$0")/../harness/disks.sh"
build saver
truncate -s 64M disk.image && mkfs.ext4 -q disk.image && mkdir shared after || broken "cannot make a disk"
mount -o loop,commit=60 disk.image shared || broken "cannot mount"
after_power_cut() {
  cp --sparse=always disk.image copy.image && mount -o loop copy.image after || broken "cannot mount the copy"
  run after.log -n 2 -- ./saver "folder=$work/after/run"
  umount after && rm copy.image
}
run first.log -n 2 -- ./saver "folder=$work/shared/run" to=2
expect first.log 'saved step 2' 1
after_power_cut
[[ $(restored after.log) == 'restored step 2' ]] || bug "step 2 was confirmed, but after a power cut the job $(restored after.log)"
run second.log -n 2 -- ./saver "folder=$work/shared/run" to=3 finish=1
expect second.log ': finished' 1
control && sync -f shared
after_power_cut
[[ $(restored after.log) == 'restored fresh' ]] && holds "the save and the finish both outlived a power cut"
bug "finish succeeded, but after a power cut the next job $(restored after.log)"
