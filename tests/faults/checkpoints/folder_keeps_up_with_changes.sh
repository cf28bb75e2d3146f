#!/usr/bin/env bash
# With both levels, each write to the folder takes over 2 s, and a random rank but the first is replaced every second. One checkpoint
# after another must get there, and a new job must resume from each with the right digest. SEED picks the ranks.
# Heavy: it takes a minute
source "$(dirname "$0")/../harness/disks.sh"
build ../launcher/wave -O2 -lm
build_disk_fault
mkdir shared kept
export WAVE_ROWS=4 WAVE_WIDTH=256 WAVE_NAP_US=20000 WAVE_SAVE=5 WAVE_STEPS=100000 WAVE_FOLDER_EVERY_MS=1000 WAVE_FOLDER=$work/shared/saves
RANDOM=${SEED:-1}
touch armed
fault 0 slow flush 800
# shellcheck disable=SC2016  # Each rank expands it. The first is quick, so that a claim fits into a view.
start log -n 8 --restart --max-restarts 100 -- "${faulty[@]}" sh -c '[ "$LANDFALL_RANK" = 0 ] && FAULT_AT=0; FAULT_RANK=$LANDFALL_RANK exec ./wave'
expect log 'saved 5'
for view in {2..31}; do
  sleep 1
  cp -an shared/saves/checkpoint-[1-9]* kept/ 2>/dev/null
  control && continue
  kill -KILL "$(sed -n "s/^\[$((1 + RANDOM % 7))\].* pid \([0-9]*\) starting/\1/p" log | tail -n 1)"
  expect log "view $view "
done
kill "$job" && wait "$job"
! has log 'BUG|fell back' || bug "$(first log 'BUG|fell back')"
whole=0
for checkpoint in kept/*; do
  (($(find "$checkpoint" -type f | wc -l) == 14)) || continue  # It was deleted during the copy.
  rm -rf shared/saves && mkdir shared/saves && cp -a "$checkpoint" shared/saves/
  WAVE_STEPS=0 run next.log -n 2 -- ./wave
  state=$(grep -m 1 -oE 'step [1-9][0-9]* digest [0-9a-f]+' next.log) || bug "$checkpoint: $(last next.log .)"
  has log "$state" || bug "$checkpoint has the wrong $state"
  whole=$((whole + 1))
done
((whole >= 2)) || bug "only $whole checkpoints have reached the folder"
holds "$whole checkpoints have reached the folder"
