#!/usr/bin/env bash
# A barrier must not wait for a receive whose message is sent after it. CONTROL=1 posts the receive after the barrier.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi cases
compare 2 'barrier' barrier_after_receive
