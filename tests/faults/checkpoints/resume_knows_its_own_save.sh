#!/usr/bin/env bash
# A job has been through several views when all its ranks are killed, twice. Each resume counts its views from 1 again, and must still
# take the checkpoint for its own run's.
source "$(dirname "$0")/../harness/disks.sh"
build saver
touch hold.{2,3,4}
start log -n 3 --restart -- ./saver folder=saves to=4 hold=hold
has_waited() { (($(grep -c "rank 0: waits before $1" log) == $2)); }
for count in 1 2; do
  within 30 has_waited 2 $count || broken "the job did not recover"
  kill -KILL "$(pid_of log 1)"
done
within 30 has_waited 2 3 || broken "the job did not recover"
for step in 2 3; do
  rm hold.$step
  within 30 has_waited $((step + 1)) 1 || bug "the job $(last log failed)"
  control || kill -KILL "$(pid_of log 0)" "$(pid_of log 1)" "$(pid_of log 2)"
  control || within 30 has_waited $((step + 1)) 2 || bug "the resume $(last log failed)"
done
rm hold.4
wait $job && has log 'saved step 4' && ! has log 'failed: ' || bug "the job $(last log failed)"
holds "each resume went on"
