#!/usr/bin/env bash
# Only the program's own code needs a worker, and full buffers only slow the sender.
# All workers send copies with no callback, and drain when there is no room. CONTROL=1: each copy has an AtOnce callback.
source "$(dirname "$0")/../harness/processes.sh"
build copies_keep_their_room
job 90 2 ./copies_keep_their_room
[ -n "$(value finished)" ] || broken "rank 0 did not report"
seen="$(value accepted) of 40000 copies were accepted and $(value received) received, with $(value drains) good drains"
[ "$(value finished)" = 1 ] || bug "after 20 s, $seen, and send_copy still gave no_room"
holds "$seen"
