#!/usr/bin/env bash
# A model-made test. A job with --restart loses all its ranks, and its resume finds the folder empty, as when a mount has lapsed, or
# finds an older copy of it. The resume must take nothing older than what the job has saved or restored. The control leaves the folder.
source "$(dirname "$0")/../harness/disks.sh"
build saver
build ../launcher/wave -O2 -lm
mkdir empty
kill_ranks() { sed -n 's/.*has pid //p; s/.* pid \([0-9]*\) starting/\1/p' "$1" | xargs kill -s KILL; }

# resume LOG STEP FOLDER STAND_IN: the job has confirmed STEP, and waits before the next.
resume() {
  expect "$1" "waits before $(($2 + 1))"
  control || mount --bind "$4" "$3"
  kill_ranks "$1"
  rm hold.*
  wait $job
  local status=$? later
  has "$1" 'resuming from' || broken "the job did not resume"
  later=$(sed '1,/resuming from/d' "$1" | first - restore)
  if control; then [[ $status == 0 && $later == "restored step $2" ]]; else [[ $status != 0 && $later == *'bad_checkpoint'*'is gone'* ]]; fi ||
    bug "after step $2 in $3, the resume $later, and the job gave $status"
}
options=(-n 3 --restart --max-restarts 2 --)

touch hold.3
start saved.log "${options[@]}" ./saver folder=saved to=3 hold=hold
resume saved.log 2 saved empty

run earlier.log -n 3 -- ./saver folder=restored to=2
touch hold.3
start restored.log "${options[@]}" ./saver folder=restored to=3 hold=hold
resume restored.log 2 restored empty

touch hold.{2,3}
start older.log "${options[@]}" ./saver folder=older to=3 hold=hold
expect older.log 'waits before 2'
cp -a older copy && rm hold.2
resume older.log 2 older copy

WAVE_ROWS=4 WAVE_WIDTH=256 WAVE_NAP_US=20000 WAVE_SAVE=5 WAVE_STEPS=150 WAVE_FOLDER_EVERY_MS=3600000 WAVE_FOLDER=both start both.log "${options[@]}" ./wave
expect both.log 'saved 15'
within 30 compgen -G 'both/checkpoint-1-*' >/dev/null || broken "no save has reached the folder"
control || mount --bind empty both
kill_ranks both.log
wait $job
has both.log 'none had reached the folder' && bug "with both levels, the resume was told that it may start again"
control || has both.log 'is gone' || bug "with both levels, the resume did not name the cause: $(last both.log failed)"
[[ -z $(ls empty) ]] || bug "a resume wrote $(ls empty) in place of the folder"
holds "no resume went back"
