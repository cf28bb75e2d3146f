#!/usr/bin/env bash
# A model-made test of G6: "If a trace cannot be written in full, the exit code is 1". In a run with checkpoints, a rank
# is killed while it writes its trace. CONTROL: the run takes no checkpoints.
source "$(dirname "$0")/../harness/graphs.sh"
awk 'BEGIN { print "task,rank,work_us,bytes,inputs"; for (t = 0; t < 400000; ++t) print t "," (t > 0) ",0,0," }' >graph.csv
if control; then every=0; else every=60; fi
landfall replay graph.csv --json --no-simulate --trace run.json --checkpoint-every $every >out 2>&1 &
within 30 have 1 "$TMPDIR/*/replay/trace.1" || broken "rank 1 has not started"
trace=$(compgen -G "$TMPDIR/*/replay/trace.1") rank=$(pid_of 1)
until [[ -s $trace || ! -e $trace ]]; do :; done
kill -s KILL "$rank" || broken "the kill came too late"
wait $!
code=$?
show out
((code != 0)) && holds "status $code"
tasks=$(grep -c '"cat":"task"' run.json)
((tasks == 400000)) || bug "status 0, but the trace has $tasks of 400000 tasks"
holds "the trace is whole"
