#!/usr/bin/env bash
# K7: during a save in which all has changed, the copies cost a rank four times its blocks. Each rank saves 256 MiB in parts of 4 MiB (control:
# of 64 MiB). It may take an eighth more than that, beyond what the same job takes with a folder.
source "$(dirname "$0")/../harness/disks.sh"
build saver
small_disk shared 1200m
control && mebibytes=64 || mebibytes=4
measure() {
  touch hold.end
  start job.log -n 2 -- ./saver "$1" parts=$((512 / mebibytes)) bytes=$((mebibytes << 20)) to=3 hold=hold
  expect job.log 'rank 0: waits before end' 50 && expect job.log 'saved step 3' 1
  peak=$(awk '/VmHWM/ { print int($2 / 1024) }' "/proc/$(pid_of job.log 0)/status")
  rm hold.end job.log && wait $job
}
measure "folder=$work/shared/run" && base=$peak
measure folder= && cost=$((peak - base))
((cost <= 256 * 9 / 2)) && holds "256 MiB of blocks cost $cost MiB during a save"
bug "256 MiB of blocks cost $cost MiB during a save, and not 1024"
