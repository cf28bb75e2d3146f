#!/usr/bin/env bash
# A model-made test of --restart. The job folder is read-only for 3 s as a rank crashes, and again as the next stage begins.
# The job has one restart, and must finish. CONTROL: the folder stays writable.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 3 600
two_stages
{ mkdir disk && mount -t tmpfs none disk; } || broken "no disk"
read_only_for() {
  control || within 10 mount -o remount,ro disk || broken "the disk stays writable"
  "$@"
  sleep 3
  mount -o remount,rw disk
}
have_done_one() { [[ $(grep -c 'has done stage one' log) == 3 ]] || ! kill -0 "$job"; }
touch hold
start log -n 3 --restart --max-restarts 1 --job-dir disk/job -- ./stages
expect log 'saved [0-9]'
read_only_for kill -s KILL "$(pid_of 2)"
within 60 have_done_one || broken "the first stage does not end"
read_only_for rm hold
wait "$job" || bug "the job gave $?: $(first log 'Read-only')"
holds "both stages ran"
