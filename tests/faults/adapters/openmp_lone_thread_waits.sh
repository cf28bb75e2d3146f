#!/usr/bin/env bash
# A callback on a team of one must get the AtOnce one that its future waits for. CONTROL=1 has more threads.
source "$(dirname "$0")/../harness/runtimes.sh"
endless_wait openmp_future
