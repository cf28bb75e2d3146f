#!/usr/bin/env bash
# K6, and checkpoints.md on two runs: a model-made test. A twin is stopped in its first save. Another run saves and finishes.
# The twin wakes (control: it is ended), and is told that it has lost the folder. Its later saves must fail too.
source "$(dirname "$0")/../harness/disks.sh"
build saver
build_disk_fault
touch armed
fault 0 stop flush 2  # The first flush is that of the start file.
LANDFALL_RANK=0 LANDFALL_SIZE=1 "${faulty[@]}" ./saver "folder=$work/shared" to=3 >twin.log 2>&1 &
twin=$!
within 30 grep -q ') T ' "/proc/$twin/stat" || broken "the save was not stopped"
LANDFALL_SIZE=1 ./saver "folder=$work/shared" to=5 finish=1 >first.log 2>&1
has first.log 'finished' || broken "the first run did not finish"
if control; then kill -KILL "$twin"; else kill -CONT "$twin"; fi
within 30 gone "$twin" || broken "the twin did not end"
control || has twin.log 'save 1 failed: bad_checkpoint.*another run has taken over' || broken "the twin was not refused"
LANDFALL_SIZE=1 ./saver "folder=$work/shared" >next.log 2>&1
! has twin.log 'saved step' ||
  bug "the twin was refused the folder, and then saved step $(confirmed twin.log) there; the next job $(restored next.log)"
holds "the twin saved nothing, and the next job $(restored next.log)"
