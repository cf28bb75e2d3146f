#!/usr/bin/env bash
# shellcheck disable=SC2086  # Lists of words are split on purpose.
# K1, K3. A job is suspended after step 2, taken for dead, and started again. The new run resumes and saves
# step 3. Then the old run wakes and saves two more steps, and a rank of the new run is killed. The new run must
# restore what it was told was saved, unless it was refused the folder.
source "$(dirname "$0")/../harness/disks.sh"
build saver
touch old.3 new.end
start old.log -n 2 -- ./saver "folder=$work/run" to=4 hold=old
old=$job
expect old.log 'rank 0: waits before 3' && expect old.log 'rank 1: waits before 3'
sleepers="$old $(pid_of old.log 0) $(pid_of old.log 1)"
control && kill_job $old || kill -STOP $sleepers

start new.log -n 2 --restart -- ./saver "folder=$work/run" to=3 hold=new
expect new.log 'rank 1: waits before end|failed' 60
if ! has new.log 'saved step 3'; then
  control || kill_job $old
  ! control && has new.log 'failed: bad_checkpoint' && holds "$(first new.log failed)"
  broken "the new run saved nothing"
fi
if ! control; then
  rm old.3 && kill -CONT $sleepers
  within 30 gone $old || broken "the old run did not end"
fi
kill -KILL "$(pid_of new.log 1)"
expect new.log 'waits before end in view 2|restore failed'
outcome=$(first new.log 'restore failed'); outcome=${outcome:-$(restored new.log)}
kill_job $job
[[ $outcome == 'restored step 3' ]] && holds "the new run $outcome"
bug "the new run's step 3 was confirmed; after the old run woke and one rank was killed, $outcome"
