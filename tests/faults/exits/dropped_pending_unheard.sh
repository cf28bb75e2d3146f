#!/usr/bin/env bash
# promises#1, A12: every failure of a send is reported, and a Pending may be dropped. Rank 0 drops that
# of a send, which fails. CONTROL=1: it is a plain send with no callback.
source "$(dirname "$0")/../harness/processes.sh"
build exits
job 40 2 ./exits pending
[ -n "$(value close)" ] || broken "rank 0 did not report"
seen="the send was never received; the drain gave $(value drain), close $(value close), and the job $status"
[ "$(value drain) $(value close) $status" != "ok ok 0" ] || bug "$seen"
holds "$seen"
