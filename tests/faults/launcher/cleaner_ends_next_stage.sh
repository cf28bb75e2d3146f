#!/usr/bin/env bash
# A model-made test of a long job under `run --hosts`. During the first stage, a cleaner removes the old regular files in the
# ranks' temporary folders. The second stage must run, as it does when the job folder is cleaned. CONTROL: no cleaner.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 2 300
two_stages
make_hosts 2
printf '198.18.5.%s\n' 1 2 >hosts
touch hold
start log --hosts hosts --remote-start "$faults/launcher/fake-ssh" --restart -- ./stages
expect log 'saved [0-9]'
control || find "$TMPDIR"/landfall-* -type f -delete
rm hold
wait "$job" || bug "the job gave $?: $(first log '\] landfall: ')"
has log "has done stage two" || bug "the job gave 0, but the second stage never ran"
holds "both stages ran"
