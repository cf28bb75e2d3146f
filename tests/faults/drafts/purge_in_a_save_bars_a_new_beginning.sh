#!/usr/bin/env bash
# checkpoints#the-calls ("start from the beginning: the next save then takes its place"): a model-made test. The only job's
# folder is emptied in its third save (control: just before it). A rank is then killed, and `restore` fails. The program
# starts from its beginning, and must be able to save and finish.
source "$(dirname "$0")/../saves/lib.sh"
build ../saves/saver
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
has log 'saved step 5' && has log ': finished' && holds "the job began again, saved and finished"
bug "after a new beginning, $(last log 'save . failed')"
