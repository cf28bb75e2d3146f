#!/usr/bin/env bash
# A model-made test of "nothing deletes it but `finish`, or a later checkpoint of the same history". Merged backups hold an old
# run's checkpoint, with a high number, and a newer run's. Opening the newer one's seal fails with an I/O error during one job.
# That job must be refused, and delete nothing. CONTROL: no error.
source "$(dirname "$0")/../harness/ssh.sh"
build wave -O2 -lm
export LANDFALL_SIZE=1 WAVE_PARTS=2 WAVE_ROWS=4 WAVE_WIDTH=64
# leave FOLDER EVERY STEP: a job that is killed after it has saved that step.
leave() {
  WAVE_FOLDER=$1 WAVE_SAVE=$2 WAVE_NAP_US=50000 ./wave >"$1.log" 2>&1 &
  expect "$1.log" "saved $3\$"
  { kill -s KILL $! && wait $!; } 2>/dev/null
}
leave run 1 5
leave newer 40 40
{ name=$(cd newer && echo checkpoint-1-*) && cp -a "newer/$name" run; } || broken "no checkpoint"
fault=(strace -f -o /dev/null -P "$PWD/run/$name/sealed" -e trace=openat -e inject=openat:error=EIO)
if control; then fault=(); fi
WAVE_FOLDER=$PWD/run WAVE_STEPS=30 "${fault[@]}" ./wave >log 2>&1
[[ -e run/$name/part-0 ]] || bug "it resumed from $(grep -m 1 -Eo 'step [0-9]+' log) in silence, and deleted the newer run's step 40"
holds "$(first log 'failed restore')"
