#!/usr/bin/env bash
# A model-made test of OpenMP tasks that share the completion of a callback without captures.
# CONTROL=1 runs each task at once.
source "$(dirname "$0")/../harness/runtimes.sh"
build shared_arguments -fopenmp
shared_arguments 1 function lambda relay
holds "each task read its completion"
