#!/usr/bin/env bash
# shellcheck disable=SC2012  # The names are plain.
# checkpoints#where: "The folder holds two checkpoints during a save". The disk has room for 2.5. Rank 1 is killed
# once, late in the save of step 2, and restarted. The job must be able to save again.
source "$(dirname "$0")/../harness/disks.sh"
build saver
build_disk_fault
small_disk shared 20m
touch hold.2
fault 1 kill flush 1
start job.log -n 2 --restart -- "${faulty[@]}" ./saver "folder=$work/shared/run" bytes=4000000 to=10 hold=hold
expect job.log 'rank 1: waits before 2'
control || touch armed
rm hold.2
within 40 gone $job || broken "the job did not end"
control || [[ -e armed.fired ]] || broken "rank 1 was not killed"
has job.log 'saved step 10' && holds "saved step 10, and the folder has $(ls shared/run | wc -l) entries"
has job.log 'save 10 failed' || broken "no save of step 10"
bug "after one kill, $(grep -c 'rank 0: save .* failed: save_skipped' job.log) saves in a row failed and step $(confirmed job.log) is the last: $(last job.log 'save 10 failed')"
