#!/usr/bin/env bash
# A callback that runs loops must get the later one that stops them. CONTROL=1 runs them in a task.
# Known issue: has not run after
source "$(dirname "$0")/lib.sh"
endless_wait onetbb_loops
