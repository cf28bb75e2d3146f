#!/usr/bin/env bash
# As launcher/scripted_replays_run_alone.sh, but the wrapper also closes its descriptors. CONTROL: the job has --stage.
# Known issue: the graph ran twice
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 2 10
cat >rank <<END
import subprocess
subprocess.check_call("landfall replay graph.csv --workers 1 --json".split(), env={"PATH": "$PATH", "TMPDIR": "$TMPDIR"})
END
stage=()
control && stage=(--stage solve)
run log -n 2 "${stage[@]}" -- python3 rank
code=$?
has log digest || broken "no replay ran"
((code != 0)) || bug "the graph ran twice, and the job gave 0"
holds "the job gave $code"
