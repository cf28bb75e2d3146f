#!/usr/bin/env bash
# checkpoints#the-calls: a model-made test. The only job's folder is emptied in its third save (control: just before it).
# A rank is then killed, and `restore` fails. That looks as if another run had finished, so the job must save nothing
# more. The same command must then begin again, save and finish, with no step by hand.
source "$(dirname "$0")/../harness/disks.sh"
build saver
mkdir shared
build_disk_fault
touch hold.3 hold.4
fault 0 stop flush 1
start log -n 3 --restart -- "${faulty[@]}" ./saver "folder=$work/shared/run" to=5 finish=1 anyway=1 hold=hold
expect log 'waits before 3'
if control; then
  rm -r shared/run/* hold.3
else
  touch armed && rm hold.3
  leader=$(pid_of log 0)
  expect "/proc/$leader/status" '^State:.T'
  # The other ranks may be writing, which would make `rm -r` fail.
  mkdir trash && mv shared/run/* trash && kill -CONT "$leader" || broken "cannot empty the folder"
fi
expect log 'waits before 4'
kill -KILL "$(pid_of log 2)"
expect log 'restore failed: bad_checkpoint'
rm hold.4
within 30 gone "$job" || broken "the job did not end"
! has log 'saved step [345]|: finished' || bug "after the purge, the job $(last log 'saved step|: finished')"
run next.log -n 3 -- ./saver "folder=$work/shared/run" to=5 finish=1
has next.log 'restored fresh' && has next.log 'saved step 5' && has next.log ': finished' &&
  holds "the job saved nothing more, and the next began again, saved and finished"
bug "in the next job, $(last next.log failed)"
