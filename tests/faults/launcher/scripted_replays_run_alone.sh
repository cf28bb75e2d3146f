#!/usr/bin/env bash
# As launcher/hidden_replays_run_alone.sh, but a script's file hides the replay from the launcher too. CONTROL: the job has --stage.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 2 10
echo "exec env -i PATH=$PATH TMPDIR=$TMPDIR landfall replay graph.csv --workers 1 --json" >rank
stage=()
control && stage=(--stage solve)
run log -n 2 "${stage[@]}" -- sh rank
code=$?
has log digest || broken "no replay ran"
((code != 0)) || bug "the graph ran twice, and the job gave 0"
holds "the job gave $code"
