#!/usr/bin/env bash
# A model-made test. With both levels, a write to the folder takes 5 s, and a rank is replaced each second. The folder should have a
# checkpoint after 12 s all the same. In the control no rank is replaced.
source "$(dirname "$0")/../harness/disks.sh"
build ../launcher/wave -O2 -lm
build_disk_fault
mkdir shared
export WAVE_ROWS=4 WAVE_WIDTH=256 WAVE_NAP_US=20000 WAVE_SAVE=5 WAVE_STEPS=100000 WAVE_FOLDER_EVERY_MS=1000 WAVE_FOLDER=$work/shared/saves
touch armed
fault 1 slow flush 1000
start log -n 3 --restart --max-restarts 100 -- "${faulty[@]}" ./wave
expect log 'saved 5'
for view in {2..13}; do
  sleep 1
  control && continue
  kill -KILL "$(sed -n 's/^\[2\].* pid \([0-9]*\) starting/\1/p' log | tail -n 1)"
  expect log "view $view "
done
compgen -G 'shared/saves/checkpoint-[1-9]*' >/dev/null && holds "the folder has kept up"
bug "after $(last log ' saved '), the folder has no checkpoint"
