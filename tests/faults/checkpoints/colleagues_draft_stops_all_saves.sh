#!/usr/bin/env bash
# checkpoints#where ("A job was killed, at any moment", "The user may not delete an old checkpoint's files"). The folder has
# mode 1777, as scratch space often has (control: 777). One user's job is killed in its first save. Another's must save.
source "$(dirname "$0")/../harness/disks.sh"
umask 022
build saver
build_disk_fault
mkdir -m 1777 shared
control && chmod -t shared
touch armed
fault 1 stop flush 1
start first.log -n 2 -- "${faulty[@]}" ./saver "folder=$work/shared" to=3
within 10 test -e armed.fired || broken "the save was not stopped"
kill_job "$job"
run_as_user second.log -n 2 -- ./saver "folder=$work/shared" to=3
expect second.log 'restored fresh' 1
has second.log 'saved step 3' && holds "saved step 3"
bug "$(grep -c 'rank 0: save . failed' second.log) of 3 saves failed: $(last second.log failed)"
