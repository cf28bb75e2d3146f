#!/usr/bin/env bash
# A model-made test of V11 and O6. A running job's folder is put back from a backup that is a second old. The job saves
# for three more seconds, and then a rank is killed. It must be replaced. CONTROL: the backup is not put back.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 3 2000
LANDFALL_PEER_TIMEOUT=2s landfall run -n 3 --restart --max-restarts 1 --job-dir job -- \
  landfall replay graph.csv --json --checkpoint-dir "$PWD/run" --checkpoint-every 0.1 >out 2>&1 &
expect out 'saved [0-9]'
cp -a job backup
sleep 1
control || { mv job damaged && mv backup job; } || broken "cannot put the backup back"
sleep 3
entries=$(find job -name 'log-*' | sed 's/.*-//' | sort -n | head -n 8 | xargs)
kill -s KILL "$(pid_of 1)" || broken "the job has ended early"
wait $!
code=$?
show out
((code == 0)) || bug "one kill ended the job with $code. The folder had the entries $entries ..."
grep -q '"digest"' out || bug "status 0 with no report"
holds "the rank was replaced"
