#!/usr/bin/env bash
# K6. An administrator restores step 3 from a backup into the user's folder, and the copy belongs to root (control: to
# the user). The job resumes, saves up to step 6 and finishes. Unless a call has failed, the next job must start afresh.
source "$(dirname "$0")/../harness/disks.sh"
umask 022
build saver
run first.log -n 2 -- ./saver "folder=$work/backup" to=3
expect first.log 'saved step 3' 1
install -d -o 65534 run && cp -r backup/. run
control && chown -R 65534 run
run_as_user second.log -n 2 -- ./saver "folder=$work/run" to=6 finish=1
! control && has second.log 'failed: try_again' && holds "$(first second.log failed)"
expect second.log 'restored step 3' 1 && expect second.log ': finished' 1
run_as_user third.log -n 2 -- ./saver "folder=$work/run"
[[ $(restored third.log) == 'restored fresh' ]] && holds "the next job started afresh"
bug "the job saved step $(confirmed second.log) and finished with no error, but the next one $(restored third.log)"
