#!/usr/bin/env bash
# K1. Ranks 1 and 3 exit with 0 together before `finish` (control: only rank 1). Rank 2 is killed 5 s later.
source "$(dirname "$0")/../harness/farms.sh"
start_farm
if control; then touch leave.1; else touch leave.1 leave.3; fi
await_end_of 1
sleep 5
judge_crash_of 2 "the exits and one crash"
