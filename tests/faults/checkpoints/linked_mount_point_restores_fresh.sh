#!/usr/bin/env bash
# A model-made test. /etc/fstab names a mount by a path with a link in it, as /mnt is on systems with a read-only root. A job saves
# there, and the next one lacks the mount. It must not start from the beginning. In the control the path has no link.
source "$(dirname "$0")/../harness/disks.sh"
build saver
mkdir -p server var/mnt/shared
if control; then mkdir -p mnt/shared; else ln -s var/mnt mnt; fi
echo "server:/export $work/mnt/shared nfs defaults 0 0" >fstab && mount --bind fstab /etc/fstab || broken "cannot list the mount"
mount --bind server mnt/shared || broken "cannot mount"
run first.log -n 2 -- ./saver "folder=$work/mnt/shared/saves" to=3
expect first.log 'saved step 3' 1
umount mnt/shared
run next.log -n 2 -- ./saver "folder=$work/mnt/shared/saves"
has next.log 'restored fresh' && bug "step 3 was confirmed, and the next job $(restored next.log)"
holds "$(restored next.log)"
