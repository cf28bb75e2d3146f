#!/usr/bin/env bash
# P7, K3. Release 0.4 wrote this folder, and resumes from step 1 in it. Its rank 0 was killed just before it sealed
# step 2, and the whole job during the save of step 3 (control: before that save).
source "$(dirname "$0")/../harness/disks.sh"
build saver
cp -r "$here/../../checkpoint/release-0.4/killed-twice" run || broken "cannot copy the folder"
control && rm -r run/checkpoint-3-*
run job.log -n 2 -- ./saver "folder=$work/run"
[[ $(restored job.log) == 'restored step '[12] ]] && holds "$(restored job.log)"
bug "step 1 is sealed and whole, but the job's $(restored job.log)"
