#!/usr/bin/env bash
# A1: a model-made test of a callback that takes a stream from a socket for 8 s.
# CONTROL=1: the socket stays silent for as long.
# Busy: The reader must get enough of a core.
source "$(dirname "$0")/../harness/stores.sh"
build arena_io -ltbb
run -n 1 -- ./arena_io socket
verdict
