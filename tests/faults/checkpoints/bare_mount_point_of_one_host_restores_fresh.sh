#!/usr/bin/env bash
# A model-made test. A job on one host has its folder directly in a mount point that /etc/fstab lacks. The next one lacks the mount,
# and must not start from the beginning. The control keeps the mount.
source "$(dirname "$0")/../harness/disks.sh"
build saver
mkdir server shared && mount --bind server shared || broken "cannot mount"
run first.log -n 2 -- ./saver folder=shared/saves to=3
expect first.log 'saved step 3' 1
control || umount shared
run next.log -n 2 -- ./saver folder=shared/saves
has next.log 'restored fresh' && bug "step 3 was confirmed, and the next job $(restored next.log)"
control && holds "$(restored next.log)"
has next.log 'try_again.*was a mount point' || bug "the next job names no cause: $(restored next.log)"
mount --bind server shared || broken "cannot mount"
run last.log -n 2 -- ./saver folder=shared/saves to=4 finish=1
has last.log 'restored step 3' || bug "with the mount, the job $(restored last.log)"
umount shared
run new.log -n 2 -- ./saver folder=shared/saves
has new.log 'restored fresh' || bug "the work was finished, and yet a new job $(restored new.log)"
holds "the job waited for its mount"
