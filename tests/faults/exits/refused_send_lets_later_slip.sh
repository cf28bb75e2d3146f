#!/usr/bin/env bash
# B2, M4: messages on one tag complete in send order. Rank 0 passes the limit of 2^20 operations for
# a moment, and posts more sends before it has heard of a refusal. CONTROL=1: it stays below the limit.
source "$(dirname "$0")/../harness/processes.sh"
build limits
job 100 2 ./limits slip
[ -n "$(value gap_at)" ] && [ -n "$(value posted)" ] || broken "a rank did not report"
[ "$(value over)" = "$(value posted)" ] || bug "$(value over) of $(value posted) sends completed"
[ "$(value received)" -gt 1000000 ] || broken "only $(value received) records came"
[ "$(value gap_at)" = -1 ] ||
  bug "receive $(value gap_at) got record $(value got); $(value refused) sends were refused, and the first refusal was heard only after all $(value posted_when_heard) posts"
holds "$(value received) records came with no gap; $(value refused) sends failed"
