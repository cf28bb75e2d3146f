#!/usr/bin/env bash
# A callback that runs loops must get the AtOnce one that stops them. CONTROL=1 runs them in a task.
source "$(dirname "$0")/../harness/runtimes.sh"
endless_wait onetbb_loops
