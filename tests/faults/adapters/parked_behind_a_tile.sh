#!/usr/bin/env bash
# An early send must finish once the budget has room for it. CONTROL=1 makes the tile before it 1 MiB and not 64.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi cases
compare 2 '' parked_behind_a_tile
