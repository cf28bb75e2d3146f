#!/usr/bin/env bash
# A model-made test of two live communicators with the same members: any refusal must come before wrong data. CONTROL=1
# uses two tags instead.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi barrier_between_groups/mpi_cases
compare 2 'same members' live_twins
