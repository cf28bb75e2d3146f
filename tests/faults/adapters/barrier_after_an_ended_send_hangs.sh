#!/usr/bin/env bash
# A model-made test of a barrier just after a send has ended, with an old send to an outsider pending.
# CONTROL=1 waits a second before the barrier.
# Busy: StarPU's idle workers spin.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi barriers
LIMIT=15 compare 3 "" ended_send "$CONTROL"
