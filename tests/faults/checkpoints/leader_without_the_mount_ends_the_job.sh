#!/usr/bin/env bash
# A model-made test. In a job with both levels, rank 0 is restarted where the folder looks empty, as on a spare that lacks the mount.
# The others still see the checkpoint, so the job must go on in memory.
source "$(dirname "$0")/../harness/disks.sh"
build ../launcher/wave -O2 -lm
mkdir saves own
export WAVE_ROWS=4 WAVE_WIDTH=256 WAVE_NAP_US=20000 WAVE_SAVE=5 WAVE_STEPS=100000 WAVE_FOLDER_EVERY_MS=100 WAVE_FOLDER=$work/saves
start log -n 3 --restart -- unshare -m sh -c '[ "$LANDFALL_RESTARTED$CONTROL" != 10 ] || mount --bind own saves; exec ./wave'
expect log 'saved 20'
within 30 compgen -G 'saves/checkpoint-[1-9]*' >/dev/null || broken "no save has reached the folder"
kill -KILL "$(sed -n 's/^\[0\].* pid \([0-9]*\) starting/\1/p' log)"
expect log 'view 2 '
step=$(sed -n 's/.* saved //p' log | sort -n | tail -n 1)
within 30 has log "saved $((step + 50))|bad_checkpoint" || broken "the job stands still"
has log bad_checkpoint && bug "the job $(first log bad_checkpoint)"
control || has log 'in memory only.*all hosts must share' || bug "the log does not say that the folder is skipped"
holds "the job went on"
