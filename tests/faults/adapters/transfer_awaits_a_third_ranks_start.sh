#!/usr/bin/env bash
# A model-made test: two ranks pass a number, and a third starts StarPU-MPI only once it has heard from them through MPI.
# CONTROL=1 starts all three first.
# Known issue: it hangs
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi mpi_phases
compare 3 "start" late_third
