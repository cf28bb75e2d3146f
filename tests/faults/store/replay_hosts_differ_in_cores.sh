#!/usr/bin/env bash
# shellcheck disable=SC2094  # The log is read before it grows.
# `landfall replay GRAPH --link 1gbit` runs on four hosts, with the same file and options. One host has one core, and the others two.
# It must print the digest of a run on one rank, or refuse to start. In the control all have two cores.
source "$(dirname "$0")/../harness/stores.sh"
read -r one two _ < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))'); [[ $two ]] || broken "it needs two cores"
{ echo task,rank,work_us,bytes,inputs; echo 0,0,1000,8000000,; for ((t = 1; t <= 150; t++)); do echo $t,$((t % 3 + 1)),10000,4096,0; done; } >graph.csv
digest() { grep -o '"digest": *"[^"]*"' "$1"; }
landfall replay graph.csv --ranks 1 --json >alone 2>>out && expected=$(digest alone) || broken "the graph does not run on one rank"
hosts 4; pids=()
for r in 0 1 2 3; do
  cores=$one,$two; ((r == ${SMALL:-2} && !CONTROL)) && cores=$one
  LANDFALL_JOB_DIR=$PWD/job LANDFALL_RANK=$r LANDFALL_SIZE=4 ip netns exec h$r taskset -c "$cores" timeout 30 landfall replay graph.csv --link 1gbit --json >report$r 2>>out & pids+=($!)
done
codes=; for p in "${pids[@]}"; do wait "$p"; codes+=" $?"; done
if [[ $codes == *124* ]]; then echo "BUG a graph of half a second had not ended after 30 s, and gave no error"
elif [[ $codes == " 0 0 0 0" && $(digest report0) == "$expected" ]]; then echo "HOLDS the digest is right"
elif ((!CONTROL)) && [[ $codes != *" 0"* ]] && grep -qi cores out; then echo "HOLDS the ranks refuse to start, and name the cores"
else echo "BUG the ranks exit with$codes, and the digest is not the right one"; fi >>out
verdict
