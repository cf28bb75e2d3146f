#!/usr/bin/env bash
# K6, and checkpoints.md on two runs: a model-made test. A killed first save has left a draft. A twin is stopped as it
# deletes that. Another run saves and finishes (control: it only saves). The twin wakes, and is told that it has lost the
# folder. Its later saves must fail too.
source "$(dirname "$0")/../harness/disks.sh"
build saver
build_disk_fault
touch armed
fault 0 kill flush 2  # The first flush is that of the start file.
LANDFALL_RANK=0 LANDFALL_SIZE=1 "${faulty[@]}" ./saver "folder=$work/shared" to=1 >killed.log 2>&1 &
wait $! 2>/dev/null
rm armed.fired
leftover=$(echo shared/checkpoint-0-*)
[[ -f $leftover/part-0 ]] || broken "no draft was left"
fault 0 stop erase 1
LANDFALL_RANK=0 LANDFALL_SIZE=1 "${faulty[@]}" ./saver "folder=$work/shared" to=3 >twin.log 2>&1 &
twin=$!
expect "/proc/$twin/status" '^State:.T'
[[ ! -e $leftover ]] || broken "the twin left the draft alone"
finish=1
! control || finish=0
LANDFALL_SIZE=1 ./saver "folder=$work/shared" to=5 finish=$finish >first.log 2>&1
has first.log 'saved step 5' && { control || has first.log 'finished'; } || broken "the first run failed"
kill -CONT "$twin"
within 30 gone "$twin" || broken "the twin did not end"
has twin.log 'save 1 failed: bad_checkpoint.*another run has taken over' || broken "the twin was not refused"
LANDFALL_SIZE=1 ./saver "folder=$work/shared" >next.log 2>&1
! has twin.log 'saved step' ||
  bug "the twin was refused the folder, and then saved step $(confirmed twin.log) there; the next job $(restored next.log)"
holds "the twin saved nothing, and the next job $(restored next.log)"
