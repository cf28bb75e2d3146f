#!/usr/bin/env bash
# A model-made test. The job folder's server is overloaded, and takes a quarter of a second for each request. Saves in memory
# need only one small file each, and must go on. CONTROL: the server is not slow.
# Known issue: saves were skipped
# Heavy: it takes a minute
source "$(dirname "$0")/../harness/file_server.sh"
build ../checkpoints/saver
DELAY=0.25 file_server shared
touch hold.3 hold.end
start log -n 3 --restart --job-dir shared/job -- ./saver hold=hold to=5
expect log 'waits before 3'
control || touch shared.disk.slow
sleep 2 && rm hold.3
expect log '0: waits before end' 120
rm -f shared.disk.slow hold.end
wait "$job"
! has log 'save . failed' || bug "$(grep -c '0: save . failed' log) of 3 saves were skipped: $(last log 'save . failed')"
holds "all saves were confirmed"
