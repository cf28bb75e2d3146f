#!/usr/bin/env bash
# Six ranks each post 50,000 gets of different blocks of 9,000 bytes, which rank 0 has published. Rank 0 may grow by 240 MiB at most.
# The control's blocks have 8,000 bytes.
# Busy: six ranks fetch blocks as fast as they can
source "$(dirname "$0")/../harness/stores.sh"
build_test stores
run -n 7 -- ./test busy_owner 50000 $((CONTROL ? 8000 : 9000))
verdict
