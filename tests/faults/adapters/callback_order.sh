#!/usr/bin/env bash
# Two early messages on one tag must complete in the order of sending. With CONTROL=1 both are small.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi cases
compare 2 '' callback_order
