#!/usr/bin/env bash
# K6, and checkpoints.md on two runs: a model-made test. A job is submitted twice on an empty folder. The first run saves,
# and the twin's save is refused (control: and the twin is ended). The first run then finishes. The twin's later saves must
# still fail, so that the next job starts afresh.
source "$(dirname "$0")/../harness/disks.sh"
build saver
touch twin.1 twin.2 first.finish
start twin.log -n 2 -- ./saver "folder=$work/run" to=3 hold=twin
twin=$job
expect twin.log 'waits before 1'
start first.log -n 2 -- ./saver "folder=$work/run" to=5 finish=1 hold=first
expect first.log 'waits before finish'
rm twin.1
expect twin.log 'save 1 failed: bad_checkpoint.*another run' && expect twin.log 'waits before 2'
! control || kill_job "$twin"
rm first.finish
wait "$job" && has first.log 'finished' || broken "the first run did not finish"
rm twin.2
within 20 gone "$twin" || broken "the twin did not end"
run next.log -n 2 -- ./saver "folder=$work/run"
! has twin.log 'saved step' ||
  bug "the twin was refused the folder, and then saved step $(confirmed twin.log) there; the next job $(restored next.log)"
[[ $(restored next.log) == 'restored fresh' ]] || bug "the next job $(restored next.log)"
holds "the twin saved nothing, and the next job started afresh"
