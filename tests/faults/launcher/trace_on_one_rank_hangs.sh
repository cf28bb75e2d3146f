#!/usr/bin/env bash
# A model-made test of `replay` with checkpoints, where only rank 0 is given --trace. CONTROL: both are.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 2 100
cat >rank <<'END'
[ "$LANDFALL_RANK" != 0 ] && [ "$CONTROL" = 0 ] || set -- --trace trace.json
exec landfall replay graph.csv --json --checkpoint-every 1 "$@"
END
patience=${PATIENCE:-15} run log -n 2 -- sh rank
code=$?
has log '"digest"' || broken "there is no report"
((code != 124)) || bug "the job printed its report, and then never ended"
((code == 0)) || bug "the job gave $code"
holds "the job gave 0"
