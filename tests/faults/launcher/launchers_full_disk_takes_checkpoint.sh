#!/usr/bin/env bash
# A model-made test of G9. `landfall run` replays a graph with a checkpoint folder, and its own output goes to a full
# disk. The next run must resume. CONTROL: the disk has room, so the report is there.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 2 400
mkdir disk
mount -t tmpfs -o size=64k disk disk || broken "cannot mount"
control || head -c 1M /dev/zero >disk/other 2>/dev/null
replay=(landfall run -n 2 -- landfall replay graph.csv --json --checkpoint-dir "$PWD/run" --checkpoint-every 0.1)
"${replay[@]}" >disk/report 2>first
code=$?
show first
grep -q 'saved [0-9]' first || broken "nothing was saved"
grep -q '"digest"' disk/report first && holds "the report is out"
((code != 0)) || bug "status 0 with no report"
"${replay[@]}" >second 2>&1 || broken "the second run failed"
(($(figure resumed_tasks second) > 0)) ||
  bug "status $code and no report, yet the checkpoint is deleted, and the next run did all 400 tasks again"
holds "the next run resumed"
