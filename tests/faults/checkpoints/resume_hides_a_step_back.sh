#!/usr/bin/env bash
# A model-made test. All ranks of a job with both levels are killed, so it resumes from its folder, which lacks its last saves.
# The program must be told. If no save has reached the folder, it must not be given a fresh start as if it had never saved.
source "$(dirname "$0")/../harness/disks.sh"
build ../launcher/wave -O2 -lm
build_disk_fault
mkdir shared
export WAVE_ROWS=4 WAVE_WIDTH=256 WAVE_NAP_US=20000 WAVE_SAVE=5 WAVE_STEPS=80 WAVE_FOLDER_EVERY_MS=3600000
is_in_folder() { [[ -n $(find "$WAVE_FOLDER" -name 'checkpoint-[1-9]*') ]]; }
kill_ranks() { control || sed -n 's/.* pid \([0-9]*\) starting/\1/p' "$1" | xargs kill -s KILL; }

export WAVE_FOLDER=$work/shared/first
start first.log -n 3 --restart -- ./wave
within 30 is_in_folder || broken "no save has reached the folder"
expect first.log 'saved 15'
kill_ranks first.log
wait $job || bug "the job gave $?: $(last first.log '^landfall:')"
control && { has first.log 'fell back' && bug "a job with no fault fell back"; holds "nothing was lost"; }
has first.log 'restored state 1 step 5 ' || broken "the job did not resume from its first save"
(($(grep -c 'fell back' first.log) == 3)) || bug "step 15 was confirmed, and the ranks were given step 5 with no word"

# Rank 1 flushes nothing before its first part.
export WAVE_FOLDER=$work/shared/second
touch armed
fault 1 hang flush 1
start second.log -n 3 --restart --max-restarts 1 -- "${faulty[@]}" ./wave
expect second.log 'saved 15'
is_in_folder && broken "a save has reached the folder"
kill_ranks second.log
wait $job && bug "step 15 was confirmed, and the job started afresh with no word"
has second.log 'none had reached the folder' || bug "the job did not name the cause: $(last second.log failed)"
holds "$(last second.log 'none had reached')"
