#!/usr/bin/env bash
# A model-made test of --restart. A rank crashes while the job folder's disk is full, for at most 3 s. The job must go
# on from its checkpoint in memory. CONTROL: the disk has room.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 3 1500
mkdir disk
mount -t tmpfs -o size=2m disk disk || broken "cannot mount"
start log -n 3 --restart --job-dir disk/job -- landfall replay graph.csv --workers 1 --checkpoint-every 0.3
expect log 'saved [0-9]'
control || head -c 3M /dev/zero >disk/other 2>/dev/null
kill -KILL "$(pid_of 1)" || broken "no rank 1"
within 3 has log '\(0 restarts left'
rm -f disk/other
wait "$job"
code=$? restarts=$(grep -c 'restarting it' log)
((code == 0 && restarts < 10)) || bug "$restarts restarts for one crash, and status $code"
holds "the job went on"
