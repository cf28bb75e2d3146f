#!/usr/bin/env bash
# K3; checkpoints.hpp on restore. Rank 0 is killed during the save of step 2, before its Nth flush, for each N.
# The job recovers and restores. Then all of it is killed. A new job must not go back behind that restore.
source "$(dirname "$0")/../harness/disks.sh"
build saver
build_disk_fault
for at in $(seq 12); do
  rm -rf shared armed* && mkdir shared && touch hold.2 hold.3
  fault 0 kill flush "$at"
  start first.log -n 2 --restart -- "${faulty[@]}" ./saver "folder=$work/shared/run" to=3 hold=hold
  expect first.log 'rank 0: waits before 2'
  control || touch armed
  rm hold.2
  expect first.log 'rank 0: waits before 3'
  kill_job $job
  step=$(sed -En 's/.*(restored|saved) step //p' first.log | sort -n | tail -n 1)
  run second.log -n 2 -- ./saver "folder=$work/shared/run"
  [[ $(restored second.log) == "restored step $step" ]] ||
    bug "killed before flush $at, the job $(restored first.log) and went on; the next job $(restored second.log)"
  [[ -e armed.fired ]] || break
done
control || ((at > 1)) || broken "rank 0 was never killed"
holds "after $((at - 1)) kills, the next job always had the last restored step"
