#!/usr/bin/env bash
# B3 ("no operation hangs"), M18. Rank 1's mount hangs in the save of step 2. With warn_after at 5 s, within 70 s
# the save must fail, or the job go on without that rank, or a message name the rank and the file.
source "$(dirname "$0")/../harness/disks.sh"
build saver
build_disk_fault
mkdir shared && touch hold.2
fault 1 hang flush 1
LANDFALL_WARN_AFTER=5 start job.log -n 3 --restart --min-ranks 2 -- "${faulty[@]}" ./saver "folder=$work/shared/run" to=3 hold=hold
expect job.log 'rank 1: waits before 2'
control || touch armed
rm hold.2
control || within 10 test -e armed.fired || broken "the mount did not hang"
sign='save 2 failed|saved step 3|rank 1.*shared/run/checkpoint.*/part-1'
within 70 has job.log "$sign"; outcome=$?
kill_job $job
((outcome == 0)) && holds "$(first job.log "$sign")"
bug "after 70 s no save had completed, no rank was replaced, and no message named the file ($(grep -ci warn job.log) other warnings)"
