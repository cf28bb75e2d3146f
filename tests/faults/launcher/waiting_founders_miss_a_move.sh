#!/usr/bin/env bash
# A model-made test of V8 and I12. Rank 0 moves to the spare host while the others already wait for it in the second
# stage. That stage must run. CONTROL: rank 0 is only late.
source "$(dirname "$0")/../harness/stages.sh"
start_stages 3 4
within 30 have 3 'done.one.*' || broken "the first stage did not end"
kill -s STOP "$(<script.0)"
rm hold
within 5 listens_on 2 && within 5 listens_on 3 || broken "the others did not come to the second stage"
if control; then kill -s CONT "$(<script.0)"; else kill -s KILL "$(<script.0)"; fi
judge_stages
