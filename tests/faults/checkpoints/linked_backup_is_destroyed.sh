#!/usr/bin/env bash
# K3 ("touches only the entries named checkpoint-NUMBER-HEX there"). A job resumes from a backup whose entries are
# linked into its folder with `ln -s` (control: copied). The backup, which is outside the folder, must stay whole.
source "$(dirname "$0")/../harness/disks.sh"
build saver
run first.log -n 2 -- ./saver "folder=$work/run" to=3
expect first.log 'saved step 3' 1
cp -a run backup && mkdir again
if control; then cp -a backup/* again; else ln -s "$work"/backup/* again; fi
run second.log -n 2 -- ./saver "folder=$work/again" to=4
has second.log 'restored step 3' || { ! control && has second.log 'restore failed: bad_checkpoint'; } ||
  bug "with the backup linked, the job $(restored second.log)"
changes=$(diff -rq run backup) && holds "the backup is unchanged"
run third.log -n 2 -- ./saver "folder=$work/backup"
bug "the job deleted '${changes##*: }' in the backup, and a job on the backup now $(restored third.log)"
