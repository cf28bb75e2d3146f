#!/usr/bin/env bash
# A model-made test of a barrier on an inter-communicator, which must wait for the other group or be refused. CONTROL=1
# uses the world.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi barrier_between_groups/mpi_cases
compare 2 'inter-?comm' barrier_between_groups
