#!/usr/bin/env bash
# A callback that cancels its context must affect no other. CONTROL=1 cancels a group of its own.
source "$(dirname "$0")/../harness/runtimes.sh"
endless_wait onetbb_cancel
