#!/usr/bin/env bash
# A model-made test of the manual's recovery loop, which says that it outlasts a minute's outage of the keeper. The
# launcher is stopped for 15 s (control: 3 s) under examples/survivor.cpp, which works for at least 3 s.
source "$(dirname "$0")/../harness/disks.sh"
build ../../../examples/survivor
start log -n 4 --restart -- ./survivor
all_have_started() { [[ $(pgrep -cx survivor) == 4 ]]; }
within 30 all_have_started || broken "the ranks did not start"
sleep 1
kill -STOP "$job"
if control; then sleep 3; else sleep 15; fi
kill -CONT "$job"
within 60 gone "$job" || bug "the job did not end"
! has log 'is no keeper' || bug "a stopped keeper was taken for something else: $(first log 'is no keeper')"
wait "$job" && has log 'sum [0-9]' && holds "the job outlasted the outage, and skipped $(grep -c 'is not saved' log) saves"
bug "the job failed: $(first log 'survivor:')"
