#!/usr/bin/env bash
# K1. As checkpoints/closed_member_halves_checkpoint, but rank 3 is killed 1 s after rank 1 has closed its node (control: has
# been killed). The checkpoint must outlive that one crash.
source "$(dirname "$0")/../harness/farms.sh"
start_farm
if control; then crash 1; else touch fail; fi
await_end_of 1
sleep 1
judge_crash_of 3 "one close and one crash"
