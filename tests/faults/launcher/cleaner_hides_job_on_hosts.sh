#!/usr/bin/env bash
# A model-made test of V14 and "It puts back what a cleaner takes from the job folder". A cleaner empties the job folder of
# `run --hosts`. `landfall abort` must still end the job. CONTROL: no cleaner.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 2 20000
make_hosts 2
printf '198.18.5.%s\n' 1 2 >hosts
start log --hosts hosts --remote-start "$faults/launcher/fake-ssh" --job-dir job --restart -- \
  landfall replay graph.csv --workers 1 --checkpoint-every 0.1
expect log 'saved [0-9]'
control || find job -type f -delete
abort() { landfall abort job --code 7 >abort.log 2>&1; }
within 8 abort || bug "the job runs on: $(<abort.log)"
wait "$job"
(($? == 7)) || bug "the job did not give the abort's status"
holds "the job is aborted"
