#!/usr/bin/env bash
# A message must not cross between two communicators with the same members. CONTROL=1 gives them different orders.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi cases
compare 2 'communicator' freed_twin
