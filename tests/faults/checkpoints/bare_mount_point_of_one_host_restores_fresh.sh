#!/usr/bin/env bash
# A model-made test. A job on one host has its folder directly in a mount point that /etc/fstab lacks. The next one lacks the mount,
# and should not start from the beginning. The control keeps the mount.
# Known issue: restored fresh
source "$(dirname "$0")/../harness/disks.sh"
build saver
mkdir server shared && mount --bind server shared || broken "cannot mount"
run first.log -n 2 -- ./saver folder=shared/saves to=3
expect first.log 'saved step 3' 1
control || umount shared
run next.log -n 2 -- ./saver folder=shared/saves
has next.log 'restored fresh' && bug "step 3 was confirmed, and the next job $(restored next.log)"
holds "$(restored next.log)"
