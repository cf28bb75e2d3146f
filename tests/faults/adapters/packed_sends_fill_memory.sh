#!/usr/bin/env bash
# Sends that wait for a late receiver must not each hold a packed copy. CONTROL=1 sends a vector, which is not packed.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi cases
compare 2 '' packed_sends
