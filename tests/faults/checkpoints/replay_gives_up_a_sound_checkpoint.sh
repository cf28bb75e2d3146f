#!/usr/bin/env bash
# G9: a model-made test. A run of `landfall replay` resumes from a folder whose file cannot be read at first. Its keeper is
# then stopped for longer than one `finish` waits. The control has neither fault. It must resume, and end with status 0.
source "$(dirname "$0")/../harness/disks.sh"
awk 'BEGIN { print "task,rank,work_us,bytes,inputs"; for (t = 0; t < 1000; ++t) print t "," t % 2 ",3000,4096," (t ? t - 1 : "") }' >graph.csv
start first.log -n 2 -- landfall replay graph.csv --checkpoint-dir "$work/run" --checkpoint-every 0.2
expect first.log 'saved [0-9]+ tasks'
kill_job "$job"
seal=$(printf '%s\n' run/checkpoint-[1-9]*/sealed | sort -V | tail -n 1)
control || { mv "$seal" seal && mkdir "$seal"; } || broken "no checkpoint"

export LANDFALL_JOB_DIR=$work/job LANDFALL_SIZE=2 LANDFALL_PEER_TIMEOUT=3
mkdir -m 700 job
landfall keeper job >keeper.log 2>&1 &
keeper=$!
within 30 test -f job/keeper || broken "the keeper did not start"
ranks=()
for rank in 0 1; do
  LANDFALL_RANK=$rank landfall replay graph.csv --checkpoint-dir "$work/run" --checkpoint-every 0 >>log 2>&1 &
  ranks+=($!)
done
says() { has log "$1" || gone "${ranks[0]}"; }
if ! control; then
  within 30 says 'waiting: .*cannot read' && kill -STOP "$keeper" && rmdir "$seal" && mv seal "$seal"
  within 60 says 'waiting: .*keeper'
  kill -CONT "$keeper"
fi
for rank in "${ranks[@]}"; do
  within 60 gone "$rank" && wait "$rank" || bug "a rank failed: $(tail -n 1 log)"
done
has log 'go on with [1-9][0-9]* tasks done' || bug "the run $(first log 'go on with')"
control || has log 'waiting: .*keeper' || broken "the run did not meet the outage"
holds "the run resumed and finished"
