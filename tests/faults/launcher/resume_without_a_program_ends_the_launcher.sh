#!/usr/bin/env bash
# All ranks die while their program is being rewritten, so for two seconds it cannot be started. The resume must outlast that.
# CONTROL: the program is left alone.
source "$(dirname "$0")/../harness/hosts.sh"
build wave -O2 -lm
WAVE_ROWS=4 WAVE_WIDTH=256 WAVE_NAP_US=20000 WAVE_STEPS=60 WAVE_FOLDER=saves start log -n 3 --restart -- ./wave
expect log 'saved 10'
kill -s STOP "$job"
pkill -KILL -P "$job" -x wave
control || { within 5 eval 'exec 3>>wave' || broken "the program stays busy"; }
kill -s CONT "$job"
sleep 2
exec 3>&-
wait "$job" && has log 'resuming from' && has log RESULT || bug "the job did not resume: $(last log '^landfall')"
holds "the job resumed"
