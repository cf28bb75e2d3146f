#!/usr/bin/env bash
# B2, M4, T7. The second of four sends, and then of four receives, on one tag has a null buffer. No
# receive may succeed with another's message. CONTROL=1: that buffer is unreadable, but not null.
source "$(dirname "$0")/../harness/file_server.sh"
build program
bad=null; control && bad=unreadable
seen=
for side in send receive; do
  run $side.log -n 2 -- ./program bad_buffer side=$side bad=$bad
  has $side.log "$side 2 failed" && has $side.log 'receive 1 has 1' || broken "the job did not get that far"
  slips=$(awk '$4 == "receive" && $6 == "has" && $5 != $7 { printf "%sreceive %s got message %s", n++ ? ", " : "", $5, $7 }' $side.log)
  [[ -z $slips ]] || seen+="${seen:+; }with a null $side, $slips"
done
[[ -z $seen ]] || bug "$seen"
holds "no receive got another's message"
