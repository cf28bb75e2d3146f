#!/usr/bin/env bash
# O15. Six ranks replay a graph in which each step waits for rank 2, whose tasks are five times as large.
# Each rank has two workers, and work for one. `top` must name it, as busy and not as slow. CONTROL=1: one worker.
# Busy: a rank that waits for a core looks slow too
source "$(dirname "$0")/../harness/hosts.sh"
python3 - >graph.csv <<'END'
print("task,rank,work_us,bytes,inputs")
for step in range(400):
    for rank in range(6):
        inputs = " ".join(str((step - 1) * 6 + r) for r in range(6)) if step else ""
        print(f"{step * 6 + rank},{rank},{100000 if rank == 2 else 20000},4096,{inputs}")
END
workers=2
! control || workers=1
landfall run -n 6 --job-dir job -- landfall replay graph.csv --workers $workers >out 2>&1 &
sleep 4
named=0
for _ in 1 2 3 4 5; do
  landfall top job --once >screen || broken "top failed: $(tail -n 1 out)"
  grep -q '^Rank 2 keeps pace, but has more work' screen && ! grep -q '^Rank 2 is slow' screen && named=$((named + 1))
done
[ $named -ge 4 ] || bug "rank 2 was named in $named of 5 results. The last says: $(sed -n 2p screen)"
holds "rank 2 was named in $named of 5 results"
