#!/usr/bin/env bash
# A model-made test of OpenMP tasks that share their handler's message or offer, or their get's block.
# CONTROL=1 runs each task at once.
source "$(dirname "$0")/../harness/runtimes.sh"
build shared_arguments -fopenmp
shared_arguments 1 message moved offer pinned
holds "each task read its handler's argument"
