#!/usr/bin/env bash
# Rank 2 of `landfall chaos` is stopped, while all threads of rank 1 wait for a core behind busy loops. Rank 1's errors then come
# late. The check must name the machine and not report a violation. CONTROL=1: no busy loops.
# Known issue: it reported .*(error_deadline|no_stall)
# Heavy: 32 loops keep a core busy for 15 s.
source "$(dirname "$0")/../harness/switches.sh"
core=$(taskset -cp $$ | grep -o '[0-9]*$')
process_of() { grep -ls "records/$1\.0\.samples" /proc/[0-9]*/maps | cut -d / -f 3; }
landfall chaos --faults none --ranks 3 --seconds 25 --messages 2000 --bytes 10000000 --records records &>log &
chaos=$!
for rank in 0 1 2; do
  within 30 has "records/$rank.0.operations" '[[:alnum:]]' || broken "the load did not start: $(tail -n 1 log)"
done
starved=$(process_of 1) stopped=$(process_of 2)
if ! control; then
  for _ in $(seq 32); do timeout 15 taskset -c "$core" sh -c 'while :; do :; done' & done
  taskset -acp "$core" "$starved" >/dev/null && chrt --idle -ap 0 "$starved" || broken "cannot starve rank 1"
fi
start=$EPOCHREALTIME
kill -s STOP "$stopped" && sleep 15 && kill -s CONT "$stopped" || broken "cannot stop rank 2"
end=$EPOCHREALTIME
wait $chaos
echo "[{\"kind\": \"stop\", \"ranks\": [2], \"start\": $start, \"end\": $end}]" >records/faults.json
landfall chaos check records --json >out 2>>log
status=$?
has out '"violations"' || broken "no verdict: $(tail -n 1 log)"
((status != 1)) || bug "it reported $(sed -n '/"broken_rules"/,$s/^    "\(.*\)": {/\1/p' out | xargs)"
holds "it reported no violation"
