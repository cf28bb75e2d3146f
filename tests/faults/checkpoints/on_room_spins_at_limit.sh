#!/usr/bin/env bash
# U4, M19; promises#what-to-do-on-each-error ("post again from on_room"). With 2^20 receives pending,
# that retry must wait for room. CONTROL=1: 100 fewer are pending.
source "$(dirname "$0")/../harness/file_server.sh"
build program
pending=$((1 << 20)); control && pending=$((pending - 100))
run job.log -n 2 -- ./program retry pending=$pending
refusals=$(sed -n 's/.*refusals in 1.5 s: //p' job.log)
[[ -n $refusals ]] || broken "rank 0 did not report"
((refusals < 200)) || bug "on_room ran $refusals times in 1.5 s, with no room; later, $(first job.log 'the copy')"
has job.log 'the copy' || bug "the copy was never posted, although 2,000 receives completed"
holds "$refusals refusals, and $(first job.log 'the copy')"
