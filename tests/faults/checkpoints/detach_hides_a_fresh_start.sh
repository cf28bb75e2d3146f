#!/usr/bin/env bash
# A model-made test. `landfall run --detach` must say that its job starts from the beginning, and must not say so of one that resumes.
source "$(dirname "$0")/../harness/disks.sh"
build saver
for job in first second; do
  touch hold.end
  run $job.log --detach --job-dir $job -n 2 -- ./saver folder=saves to=2 hold=hold || broken "no job: $(cat $job.log)"
  rm hold.end
  landfall attach $job >attached.log 2>&1 || broken "the job failed: $(cat attached.log)"
done
has first.log 'starts from its beginning' || bug "the job started afresh, and --detach said '$(cat first.log)'"
[[ ! -s second.log ]] || bug "the job resumed, and --detach said '$(cat second.log)'"
holds "$(cat first.log)"
