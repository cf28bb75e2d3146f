#!/usr/bin/env bash
# A model-made test of "Files that a cleaner removes from TMPDIR are made again". A cleaner removes folders too, among them a local
# job's default job folder. The job must go on saving, succeed and leave nothing. CONTROL: no cleaner.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 2 1500
start log -n 2 --restart -- landfall replay graph.csv --workers 1 --checkpoint-every 0.1
expect log 'saved [0-9]'
control || rm -rf "$TMPDIR"/landfall-* 2>/dev/null
within 45 gone "$job" || bug "the job has not ended: $(last log 'landfall')"
wait "$job" || bug "the job gave $?: $(first log '^landfall: ')"
[[ -z $(ls "$TMPDIR") ]] || bug "Landfall has left $(find "$TMPDIR" -mindepth 1 -printf '%P ')"
holds "the job succeeded"
