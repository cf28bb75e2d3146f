#!/usr/bin/env bash
# A model-made test of OpenMP tasks that share their handler's peer event.
# CONTROL=1 runs each task at once.
source "$(dirname "$0")/../harness/runtimes.sh"
build shared_arguments -fopenmp
shared_arguments 2 event
holds "each task read its handler's argument"
