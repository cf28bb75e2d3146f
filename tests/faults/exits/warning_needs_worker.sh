#!/usr/bin/env bash
# An operation that is left unmatched is explained after warn_after, here 2 s.
# The only worker is the one that waits. CONTROL=1: a second worker is free.
source "$(dirname "$0")/../harness/processes.sh"
build warning_needs_worker
LANDFALL_WARN_AFTER=2s job 60 2 ./warning_needs_worker
grep -q over=1 log || broken "rank 0 did not report"
sed '/over=1/q' log | grep -q 'landfall\[0\].*tag 1' || bug "no warning came in the 10 s for which the receive waited"
holds "a warning explained the wait"
