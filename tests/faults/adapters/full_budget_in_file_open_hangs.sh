#!/usr/bin/env bash
# A model-made test: the early budget is full, and the receiver waits for the sender in MPI_File_open. CONTROL=1 waits in
# MPI_Allreduce.
# Known issue: it hangs
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi mpi_phases
compare 2 "" meet_after_sends file
