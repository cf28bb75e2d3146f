#!/usr/bin/env bash
# All threads of one rank of `landfall chaos` wait for a core, behind busy loops, until its peers lose it. The promises allow that loss.
# The run must not pass, but it must name the machine and not report a violation. CONTROL=1: no busy loops.
# Heavy: 32 loops keep a core busy for 15 s.
source "$(dirname "$0")/../harness/switches.sh"
core=$(taskset -cp $$ | grep -o '[0-9]*$')
landfall chaos --faults none --ranks 3 --seconds 20 --messages 2000 --bytes 10000000 --records records --json >out 2>log &
chaos=$!
within 30 test -s records/1.0.samples || broken "the load did not start: $(tail -n 1 log)"
victim=$(grep -ls 'records/1\.0\.samples' /proc/[0-9]*/maps | cut -d / -f 3)
if ! control; then
  taskset -acp "$core" "$victim" >/dev/null && chrt --idle -ap 0 "$victim" || broken "cannot starve rank 1"
  for _ in $(seq 32); do timeout 15 taskset -c "$core" sh -c 'while :; do :; done' & done
fi
wait $chaos
status=$?
has out '"violations"' || broken "no verdict: $(tail -n 1 log)"
((status != 1)) || bug "it reported $(sed -n '/"broken_rules"/,$s/^    "\(.*\)": {/\1/p' out | xargs)"
control || ((status != 0)) || broken "rank 1 was not starved"
holds "it reported no violation"
