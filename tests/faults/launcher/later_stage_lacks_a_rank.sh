#!/usr/bin/env bash
# A model-made test of "status 0 means that the work was done". Under --min-ranks, rank 2 is killed in the first stage. In the
# second, which has no views, each rank writes its part. CONTROL: no kill.
source "$(dirname "$0")/../harness/graphs.sh"
build write_part
chain graph.csv 3 500
cat >stages <<'END'
LANDFALL_STAGE=one landfall replay graph.csv --json --workers 1 --checkpoint-every 0.1 || exit
LANDFALL_STAGE=two ./write_part
END
start log -n 3 --min-ranks 2 -- sh stages
expect log 'saved [0-9]'
control || kill -s KILL "$(pid_of 2)"
wait "$job"
code=$?
[[ -e part.0 ]] || broken "the second stage never ran"
[[ $code != 0 || -e part.2 ]] || bug "status 0, but part 2 is missing"
holds "the job gave $code"
