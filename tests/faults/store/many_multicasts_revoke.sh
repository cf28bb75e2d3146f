#!/usr/bin/env bash
# Rank 0 posts 50,000 multicasts of 4 KiB to 21 ranks before those post their receives. The control posts 40,000.
source "$(dirname "$0")/../harness/stores.sh"
build_test groups
run -n 22 -- ./test many_multicasts $((CONTROL ? 40000 : 50000))
SHOW=0 verdict
