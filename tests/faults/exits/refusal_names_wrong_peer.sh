#!/usr/bin/env bash
# M3: a failed send's completion has its peer and tag. A send to rank 1 on tag 77 is refused at the limit
# of 2^20 operations. CONTROL=1: it fails for a null buffer instead.
source "$(dirname "$0")/../harness/processes.sh"
build limits
job 80 2 ./limits refusal
[ -n "$(value code)" ] || broken "rank 0 did not report"
seen="the send to rank 1 on tag 77 ended with $(grep -o 'code=.*' log)"
[ "$(value peer) $(value tag)" = "1 77" ] || bug "$seen"
holds "$seen"
