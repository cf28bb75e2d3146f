#!/usr/bin/env bash
# shellcheck disable=SC2046  # Lists of words are split on purpose.
# Rank 0 makes 1.2 million blocks of 512 bytes for rank 1, which begins with a task of 12 s. The replay must end, with the digest
# of a run on one rank. The control has --memory 256MiB, which holds rank 0 back.
# Busy: its ranks run tasks as fast as they can
source "$(dirname "$0")/../harness/stores.sh"
awk 'BEGIN { print "task,rank,work_us,bytes,inputs"; print "0,1,12000000,8,"
  for (t = 1; t < 2400000; t += 2) { print t ",0,1,512,"; print t + 1 ",1,1,32768,0 " t } }' >graph.csv
digest() { grep -o '"digest": *"[^"]*"' "$1"; }
timeout 100 landfall replay graph.csv --ranks 1 --workers 1 --json >alone 2>>out &
timeout 100 landfall replay graph.csv --workers 1 --json $( ((CONTROL)) && echo --memory 256MiB) >report 2>errors; code=$?
wait $! || broken "the graph does not run on one rank"
if ((code == 0)) && [[ $(digest report) == "$(digest alone)" ]]; then echo "HOLDS the digest is right"
else echo "BUG the replay exits with $code: $(grep -m1 -i 'limit\|failed' errors | cut -c1-200)"; fi >>out
verdict
