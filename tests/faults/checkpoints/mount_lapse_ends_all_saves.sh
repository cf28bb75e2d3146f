#!/usr/bin/env bash
# checkpoints#the-calls ("the folder is not shared": "save again later"): a model-made test. The only job on a folder loses
# its mount for a moment in its first save (control: in its second). Nothing is deleted, and the mount comes back. Later
# saves must succeed, and the job must outlive a killed rank.
source "$(dirname "$0")/../harness/disks.sh"
build saver
build_disk_fault
mkdir disk shared && mount --bind disk shared || broken "cannot mount"
step=1 flush=2
! control || step=2 flush=1
touch hold.$step hold.$((step + 1)) hold.5
fault 0 stop flush $flush
start log -n 3 --restart -- "${faulty[@]}" ./saver "folder=$work/shared/run" to=6 finish=1 hold=hold
expect log "waits before $step"
touch armed && rm hold.$step
leader=$(pid_of log 0)
expect "/proc/$leader/status" '^State:.T'
umount -l shared || broken "cannot unmount"
kill -CONT "$leader"
expect log "save $step failed: save_skipped"
mount --bind disk shared || broken "cannot mount again"
rm hold.$((step + 1))
expect log 'waits before 5'
kill -KILL "$(pid_of log 2)"
rm hold.5
within 30 gone "$job" || broken "the job did not end"
wait "$job"
status=$?
has log 'saved step 4' && has log ': finished' && ((status == 0)) && holds "the job saved again, outlived a kill and finished"
bug "with the mount back, $(first log 'save 4 failed'); after a kill, $(restored log | cut -c 1-40); the status is $status"
