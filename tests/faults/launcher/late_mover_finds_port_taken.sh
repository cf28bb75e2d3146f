#!/usr/bin/env bash
# A model-made test of V8 and I12. Rank 1 moves to a spare host with two slots in the first stage, and rank 2 follows
# between the stages. The second stage must run. CONTROL: rank 2 gets another spare host.
source "$(dirname "$0")/../harness/stages.sh"
if control; then start_stages 3 4 5; else start_stages 3 '4 slots=2'; fi
expect out 'saved [0-9]'
kill -s KILL "$(pid_of 1)"
within 30 have 3 'done.one.*' || broken "the first stage did not end"
kill -s STOP "$(<script.2)"
rm hold
within 5 listens_on 4 || broken "rank 1 did not come to the second stage"
kill -s KILL "$(<script.2)"
judge_stages
