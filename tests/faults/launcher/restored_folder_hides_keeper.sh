#!/usr/bin/env bash
# A model-made test of V11. A running job's folder is backed up, its keeper is restarted, and the backup is copied over
# the folder. The job must outlive a killed rank. CONTROL: the backup is not copied back.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 3 2000
export LANDFALL_JOB_DIR=$PWD/job LANDFALL_INTERFACE=lo LANDFALL_JOIN_TIMEOUT=5s LANDFALL_PEER_TIMEOUT=2s
rank() { LANDFALL_SIZE=3 LANDFALL_RANK=$1 landfall replay graph.csv --json --checkpoint-every 0.1 >>out 2>&1; }
mkdir -m 700 job
landfall keeper job >keeper.log 2>&1 &
keeper=$!
rank 0 &
first=$!
rank 1 &
rank 2 &
expect out 'saved [0-9]'
cp -a job backup
kill $keeper
wait $keeper
landfall keeper job >keeper.log 2>&1 &
sleep 2
control || cp -a backup/. job
sleep 1
kill -s KILL "$(pid_of 1)" || broken "the job has ended early"
LANDFALL_RESTARTED=1 rank 1
replacement=$?
wait $first
code=$?
show out
((code == 0 && replacement == 0)) ||
  bug "the keeper runs, but the replacement gave $replacement and rank 0 gave $code: $(grep -m 1 -o "the job's keeper[^(]*" out)"
holds "the rank was replaced"
