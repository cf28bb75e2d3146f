#!/usr/bin/env bash
# A model-made test. One executable is told by its arguments to do other work on each rank. The two must not become one job.
# CONTROL=1: each names its work in LANDFALL_PROGRAM.
# Known issue: swapped messages
source "$(dirname "$0")/../harness/hosts.sh"
build greeter
run log -n 2 -- sh -c 'work=work-$LANDFALL_RANK; [ "$CONTROL" = 0 ] || export LANDFALL_PROGRAM=$work; exec ./greeter "$work"'
! has log heard || bug "the two swapped messages"
holds "$(first log 'greeter: ')"
