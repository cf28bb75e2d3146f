#!/usr/bin/env bash
# K6: a model-made test. The mount lapses as `finish` begins to clear the folder (control: it stays). Unless the call fails, the
# next job must start afresh.
source "$(dirname "$0")/../harness/disks.sh"
build saver
build_disk_fault
mkdir disk shared && mount --bind disk shared || broken "cannot mount"
touch hold.finish
fault 0 stop clean 9
start first.log -n 2 -- "${faulty[@]}" ./saver "folder=$work/shared/run" to=3 finish=1 hold=hold
expect first.log 'rank 0: waits before finish'
touch armed && rm hold.finish
leader=$(pid_of first.log 0)
expect "/proc/$leader/status" '^State:.T'
control || umount -l shared || broken "cannot unmount"
kill -CONT "$leader"
within 30 gone "$job" || broken "the job did not end"
! control && has first.log 'finish failed: try_again' && holds "$(first first.log failed)"
expect first.log ': finished' 1
run second.log -n 2 -- ./saver "folder=$work/disk/run"
[[ $(restored second.log) == 'restored fresh' ]] && holds "the next job started afresh"
bug "finish succeeded, but the next job $(restored second.log)"
