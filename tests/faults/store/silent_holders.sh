#!/usr/bin/env bash
# 46 ranks that have a block of 256 KiB in their caches are stopped. Another then gets it from its healthy owner, which must take under 10 s.
# In the control nobody stops.
source "$(dirname "$0")/../harness/stores.sh"
build_test stores; hosts 48
export LANDFALL_LOG_LEVEL=error
LEAD=1 job 48 r silent_holders 262144 0
verdict
