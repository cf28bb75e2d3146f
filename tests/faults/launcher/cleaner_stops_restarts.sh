#!/usr/bin/env bash
# A model-made test of O6 in a long job. A cleaner such as systemd-tmpfiles removes the launcher's named pipe for a rank that has
# printed nothing for days. That rank is then killed, and must be restarted. CONTROL: no cleaner.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 3 1000
start log -n 3 --restart -- landfall replay graph.csv --json --workers 1 --checkpoint-every 0.1
expect log 'saved [0-9]'
control || find "$TMPDIR" -type p -name '2.*' -delete
kill -s KILL "$(pid_of 2)"
wait "$job" || bug "the job gave $?, with nine restarts left: $(first log 'landfall: cannot')"
holds "the rank was restarted"
