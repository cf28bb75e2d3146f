#!/usr/bin/env bash
# A callback on a team of one must get the later one that its future waits for. CONTROL=1 waits with block_on.
# Known issue: has not run after
source "$(dirname "$0")/lib.sh"
endless_wait openmp_future
