#!/usr/bin/env bash
# A model-made test of a shutdown with one sender's only message unreceived, and another's received.
# CONTROL=1 sends them in the other order.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi barriers
compare 3 "" spare_result "$CONTROL"
