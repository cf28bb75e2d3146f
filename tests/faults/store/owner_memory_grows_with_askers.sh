#!/usr/bin/env bash
# An owner keeps an entry for every get of a small block that it has yet to answer, with no bound. It takes 3.5 GB in all.
# CONTROL=1: each rank has only 100 of 5,000 gets pending at a time.
# Known issue: made the owner grow
# Heavy: it takes 3.5 GB
source "$(dirname "$0")/../harness/stores.sh"
build_test owner_memory_grows_with_askers
LIMIT=155 run -n 65 -- ./test $((CONTROL ? 5000 : 50000))
SHOW=2 verdict
