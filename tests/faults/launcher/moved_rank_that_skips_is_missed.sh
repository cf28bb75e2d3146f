#!/usr/bin/env bash
# A model-made test of V8 and I12. Between two stages, rank 0 is killed and moves to the spare host. Its script skips the
# finished stage, and comes to the second before the others. That stage must run. CONTROL: it skips nothing.
source "$(dirname "$0")/../harness/stages.sh"
start_stages 3 4
within 30 have 3 'done.one.*' || broken "the first stage did not end"
! control || rm done.one.0
kill -s KILL "$(<script.0)"
expect out 'moving it to the spare host'
sleep 2
judge_stages
