#!/usr/bin/env bash
# A1: a model-made test of a callback whose parallel loop waits for a socket for 8 s.
# CONTROL=1: the callback waits with no loop.
# Busy: The thread that waits in the loop must get enough of a core.
source "$(dirname "$0")/../harness/stores.sh"
build arena_io -ltbb
run -n 1 -- ./arena_io loop
verdict
