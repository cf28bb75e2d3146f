#!/usr/bin/env bash
# A transfer on an inter-communicator must reach the remote group, or be refused. CONTROL=1 uses the world.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi cases
compare 4 'inter-?comm' intercomm
