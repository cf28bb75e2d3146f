#!/usr/bin/env bash
# A model-made test of K3. A run keeps its checkpoints inside the folder that --job-dir names, and gets SIGTERM, as
# at a time limit. They must outlive it, or never be confirmed. CONTROL: the two folders lie side by side.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 2 600
if control; then job=job; else job=run; fi
replay=(landfall replay graph.csv --json --checkpoint-dir "$PWD/run/checkpoints" --checkpoint-every 0.1)
landfall run -n 2 --job-dir "$PWD/$job" -- "${replay[@]}" >first 2>&1 &
if ! within 10 grep -q 'saved [0-9]' first; then
  ! control && grep -q 'job folder' first && holds "refused: $(grep -m 1 'job folder' first)"
  broken "nothing was saved"
fi
kill $!
wait $!
landfall run -n 2 -- "${replay[@]}" >second 2>&1 || broken "the second job failed"
show first second
resumed=$(figure resumed_tasks second)
((resumed > 0)) || bug "the first job $(grep -o 'saved.*' first | tail -n 1), but its launcher deleted that, and the next began at 0"
holds "resumed with $resumed tasks done"
