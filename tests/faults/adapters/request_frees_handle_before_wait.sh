#!/usr/bin/env bash
# A9: a model-made test of a program that reads its block between starpu_mpi_isend and
# starpu_mpi_wait, with a writing task submitted. CONTROL=1 submits the task after the read.
source "$(dirname "$0")/../harness/runtimes.sh"
build_mpi requests
compare 2 '' read_while_sending
