#!/usr/bin/env bash
# Posting never blocks, and no load of the job's own loses a peer.
# Lowered workers post on an urgent channel while ordinary threads fill rank 0's two cores.
# CONTROL=1: the channel is not urgent. THREADS sets how many compute (24).
# Known issue: the slowest post took
# Rare: a worker must lose its core while it has the lock
# Heavy: it starves two cores
source "$(dirname "$0")/../harness/processes.sh"
build urgent_lock
read -ra cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[-4:])')
[ ${#cores[@]} = 4 ] || broken "it needs four cores"
cat > pinned <<END
#!/bin/sh
[ \$LANDFALL_RANK = 0 ] && exec taskset -c ${cores[0]},${cores[1]} "\$@"
exec taskset -c ${cores[2]},${cores[3]} "\$@"
END
chmod +x pinned
job 120 2 ./pinned ./urgent_lock "${THREADS:-24}" 40
[ -n "$(value round_trip_ms)" ] || broken "rank 1 did not report"
seen="the slowest post took $(value post_ms) ms, and the slowest send on channel 0 took $(value round_trip_ms) ms and gave $(value result)"
[ "$(value result)" = ok ] && [ "$(value post_ms)" -lt 2000 ] && [ "$(value round_trip_ms)" -lt 4000 ] || bug "$seen"
holds "$seen"
