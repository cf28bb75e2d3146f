#!/usr/bin/env bash
# As own_mpi_stalls_in_a_sleep.sh, with a rank that spins until the callback has run.
# Known issue: on Landfall it hangs
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi cases
LIMIT=12 SERIALIZED=1 SPINS=1 compare 2 '' own_mpi
