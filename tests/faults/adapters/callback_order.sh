#!/usr/bin/env bash
# Two early messages on one tag must complete in the order of sending. With CONTROL=1 both are small.
# Known issue: right on StarPU-MPI; on Landfall .*exit .*WRONG: rank .*has .*as the
source "$(dirname "$0")/lib.sh"
build_mpi cases
compare 2 '' callback_order
