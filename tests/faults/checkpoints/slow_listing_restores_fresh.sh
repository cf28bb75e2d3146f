#!/usr/bin/env bash
# K4; checkpoints#where (a run that only restores may use "the folder of a running job"). The folder also has 500 of the
# user's files with long names (control: none), so a listing takes several calls. A job saves every 0.1 s, and the reader's
# host takes 1 ms to list each entry. The reader must get a step or an error.
source "$(dirname "$0")/../harness/disks.sh"
build saver
build_disk_fault
mkdir shared && touch armed
control || seq -f 'shared/%0200g' 500 | xargs touch
fault 0 slow flush 20
start first.log -n 2 -- "${faulty[@]}" ./saver "folder=$work/shared" to=100000
expect first.log 'saved step 2'
step=$(confirmed first.log)
fault 0 slow clean 1
patience=120 run reader.log -n 1 -- "${faulty[@]}" ./saver "folder=$work/shared" parts=2
kill_job "$job"
has reader.log 'restored fresh' && bug "step $step was confirmed, and then the reader restored fresh"
expect reader.log 'restored step|restore failed' 1
holds "$(restored reader.log)"
