#!/usr/bin/env bash
# M2: a send succeeds only after its receive's callback is queued.
# Rank 1 is inside exit(0) with receives posted. CONTROL=1: it closes its node first.
source "$(dirname "$0")/../harness/processes.sh"
build exits
job 60 2 ./exits confirms
[ -n "$(value over)" ] || broken "rank 0 did not report"
[ "$(value over)" = 1000 ] || bug "only $(value over) of 1000 sends completed in 20 s"
seen="$(value succeeded) of 1000 sends succeeded, and the receiver queued $(value queued) completions"
[ "$(value succeeded)" -le "$(value queued)" ] || bug "$seen"
holds "$seen"
