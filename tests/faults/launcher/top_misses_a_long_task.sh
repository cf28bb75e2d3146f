#!/usr/bin/env bash
# O15. Three ranks wait for one long task of rank 2, which began before `top` did. That rank's other worker is free, and takes every probe.
# `top` must name rank 2. CONTROL=1: one worker.
# Busy: a rank that waits for a core looks slow too
source "$(dirname "$0")/../harness/hosts.sh"
cat >graph.csv <<'END'
task,rank,work_us,bytes,inputs
0,2,100000000,4096,
1,0,1000,0,0
2,1,1000,0,0
3,3,1000,4096,0
4,2,1000,0,3
END
workers=2
! control || workers=1
landfall run -n 4 --job-dir job -- landfall replay graph.csv --workers $workers >out 2>&1 &
sleep 2
for _ in $(seq 10); do
  landfall top job --once --seconds 2 >screen || sleep 2
  ! grep -q '^Rank 2 is slow' screen || holds "$(sed -n 2p screen)"
done
[[ -s screen ]] || broken "top failed: $(tail -n 1 out)"
bug "rank 2 was not named in 10 results. The last says: $(sed -n 2p screen)"
