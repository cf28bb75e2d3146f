#!/usr/bin/env bash
# A rank that sleeps until a callback has run must take 80 MiB of early sends. CONTROL=1 sends 8 MiB.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi cases
SLEEPS=1 compare 2 '' full_budget
