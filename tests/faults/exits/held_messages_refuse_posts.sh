#!/usr/bin/env bash
# M19, U2, U3: only a post beyond 2^20 pending operations gets no_room. Rank 1 keeps 1.1 million
# messages, within its subscription's limits, and posts its only receive. CONTROL=1: 1.0 million.
source "$(dirname "$0")/../harness/processes.sh"
build limits
job 100 2 ./limits held
[ -n "$(value receive)" ] || broken "rank 1 did not report"
[ "$(value held)" -ge 100000 ] || broken "only $(value held) messages came"
seen="with $(value held) messages held and nothing pending, a receive ended with $(value receive)"
[ "$(value receive)" = ok ] || bug "$seen"
holds "$seen"
