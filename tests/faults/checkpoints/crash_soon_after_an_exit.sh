#!/usr/bin/env bash
# K1. Rank 1 exits with 0 before `finish`, and rank 3 is killed at once (control: 5 s later).
source "$(dirname "$0")/../harness/farms.sh"
start_farm
touch leave.1
await_end_of 1
! control || sleep 5
judge_crash_of 3 "one exit and one crash"
