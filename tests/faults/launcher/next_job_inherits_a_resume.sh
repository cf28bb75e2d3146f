#!/usr/bin/env bash
# A rank of a job that has resumed starts the next job, as by sbatch. That one loses all its ranks, and must resume too.
# CONTROL: it inherits nothing.
source "$(dirname "$0")/../harness/hosts.sh"
build wave -O2 -lm
control || export LANDFALL_PID=1 LANDFALL_STAGE=resumed-1 LANDFALL_RESTARTED=1
WAVE_ROWS=4 WAVE_WIDTH=256 WAVE_NAP_US=20000 WAVE_STEPS=60 WAVE_FOLDER=saves start log -n 3 --restart -- ./wave
within 20 has log 'saved 10' || bug "the job did not start: $(last log '^landfall')"
kill -s STOP "$job"
pkill -KILL -P "$job" -x wave
kill -s CONT "$job"
wait "$job" && has log 'resuming from' && has log RESULT || bug "the job did not resume: $(last log '^landfall')"
holds "the job resumed"
