#!/usr/bin/env bash
# checkpoints.md on two runs: a model-made test. A job is submitted twice on an empty folder. The twin restores, and then
# makes no call until the first run has saved and finished (control: the twin is ended). Its saves must fail, so that the
# next job starts afresh.
source "$(dirname "$0")/../harness/disks.sh"
build saver
touch twin.1
start twin.log -n 2 -- ./saver "folder=$work/run" to=3 hold=twin
expect twin.log 'waits before 1'
run first.log -n 2 -- ./saver "folder=$work/run" to=5 finish=1
has first.log 'finished' || broken "the first run did not finish"
! control || kill_job "$job"
rm twin.1
within 40 gone "$job" || broken "the twin did not end"
! has twin.log 'saved step' || bug "after the first run had finished, the twin saved step $(confirmed twin.log)"
holds "the twin saved nothing"
