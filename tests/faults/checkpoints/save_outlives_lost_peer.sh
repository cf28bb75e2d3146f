#!/usr/bin/env bash
# B3, F1. A checkpoint of 2,000 small parts goes to a disk whose flush takes 10 ms. Rank 1 is killed as the save begins
# (control: after the same save on a fast disk). Rank 0 must get its error within 10 s.
source "$(dirname "$0")/../harness/disks.sh"
build saver
build_disk_fault
small_disk shared 100m
touch hold.end
control || touch armed
fault 0 slow flush 10
start job.log -n 2 --min-ranks 1 -- "${faulty[@]}" ./saver "folder=$work/shared/run" parts=2000 to=1 hold=hold
expect job.log 'rank 0: begins step 1' && expect job.log 'rank 1: has pid'
control && expect job.log 'rank 0: waits before end' || sleep 0.5
kill -KILL "$(pid_of job.log 1)"
killed=$SECONDS
heard() { has job.log 'rank 0: save 1 failed' || (($(grep -c 'rank 0: restored' job.log) > 1)); }
within 60 heard || within 1 has job.log 'rank 0: waits before end' || { kill_job $job; bug "no error after 60 s"; }
took=$((SECONDS - killed))
kill_job $job
((took <= 10)) && holds "rank 0 learnt of the loss after $took s"
bug "rank 0's save went on for $took s after rank 1 was killed"
