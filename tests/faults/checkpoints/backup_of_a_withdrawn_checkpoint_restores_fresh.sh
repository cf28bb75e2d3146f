#!/usr/bin/env bash
# A model-made test. A backup lists the folder while a save deletes the old checkpoint, and the new one has gone when it gets there.
# A job on that backup must not start from the beginning. In the control, the backup has both.
source "$(dirname "$0")/../harness/disks.sh"
build saver
build_disk_fault
mkdir shared backup
run first.log -n 2 -- ./saver "folder=$work/shared/run" to=2
touch armed
fault 0 kill erase 1
run second.log -n 2 -- "${faulty[@]}" ./saver "folder=$work/shared/run" to=3
cp -r shared/run/checkpoint-0-* backup || broken "no old checkpoint was being deleted"
control && cp -r shared/run/checkpoint-3-* backup
run next.log -n 2 -- ./saver folder=backup
case $(restored next.log) in
  'restored step 3' | *'bad_checkpoint'*'the later one is missing'*) holds "$(restored next.log)" ;;
esac
bug "step 2 was confirmed, and a job on the backup $(restored next.log)"
