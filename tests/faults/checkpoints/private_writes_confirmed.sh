#!/usr/bin/env bash
# K1, K5. Step 3 is confirmed. In the next job, rank 1 runs in a container that shows it the shared folder under a
# writable layer of its own (control: as it is). That job's save must fail, or else be restorable.
source "$(dirname "$0")/../harness/disks.sh"
build saver
small_disk shared 10m
small_disk layer 10m
mkdir layer/upper layer/work
cat >container <<'END'
[ "$LANDFALL_RANK" != 1 ] || [ "$CONTROL" != 0 ] ||
  mount -t overlay -o lowerdir=shared,upperdir=layer/upper,workdir=layer/work overlay shared || exit 2
exec "$@"
END
run first.log -n 2 -- ./saver "folder=$work/shared/run" to=3
run second.log -n 2 -- unshare -m sh container ./saver "folder=$work/shared/run" to=4
expect second.log 'rank 1: restored step 3' 1
step=$(confirmed second.log)
run third.log -n 2 -- ./saver "folder=$work/shared/run"
[[ $(restored third.log) == "restored step ${step:-3}" ]] && holds "restored step ${step:-3}. $(first second.log failed)"
bug "step $step was confirmed and step 3 deleted, and the next job's $(restored third.log)"
