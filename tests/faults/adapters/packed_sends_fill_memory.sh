#!/usr/bin/env bash
# Sends that wait for a late receiver must not each hold a packed copy. CONTROL=1 sends a vector, which is not packed.
# Known issue: right on StarPU-MPI; on Landfall .*exit .*WRONG: the sender grew by
source "$(dirname "$0")/lib.sh"
build_mpi cases
compare 2 '' packed_sends
