#!/usr/bin/env bash
# An owner kept an entry for every get of a small block that it had yet to answer, with no bound.
# CONTROL=1: each rank has only 100 of 5,000 gets pending at a time.
# Heavy: it takes 3.5 GB
source "$(dirname "$0")/../harness/stores.sh"
build_test owner_memory_grows_with_askers
LIMIT=155 run -n 65 -- ./test $((CONTROL ? 5000 : 50000))
SHOW=2 verdict
