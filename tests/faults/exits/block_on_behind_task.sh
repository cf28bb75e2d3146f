#!/usr/bin/env bash
# A task holds up no block_on, even on a pool of one. Only the program's own code needs a worker.
# A send with no callback comes before the wait. CONTROL=1: that send has an AtOnce callback.
source "$(dirname "$0")/../harness/processes.sh"
build block_on_behind_task
job 60 2 ./block_on_behind_task
[ "$(value drain)" = ok ] || broken "rank 0 did not report a good drain"
seen="block_on returned after $(value waited_ms) ms, beside a task that gives up after 15 s"
[ "$(value waited_ms)" -lt 10000 ] || bug "$seen"
holds "$seen"
