#!/usr/bin/env bash
# K7: between saves a rank holds its state three times. Each rank saves 128 MiB three times (control: once). Its copies may
# take an eighth more than 256 MiB, beyond what the same job holds with a folder.
source "$(dirname "$0")/../harness/disks.sh"
build saver
small_disk shared 600m
control && saves=1 || saves=3
# The program frees its own blocks after each step. Left to itself, glibc keeps those 128 MiB in some runs and not in others.
export GLIBC_TUNABLES=glibc.malloc.mmap_threshold=$((4 << 20))
measure() {
  touch hold.end
  start job.log -n 2 -- ./saver "$1" blocks=32 bytes=$((4 << 20)) to="$saves" hold=hold
  expect job.log 'rank 0: waits before end' 50 && expect job.log "saved step $saves" 1
  held=$(awk '/VmRSS/ { print int($2 / 1024) }' "/proc/$(pid_of job.log 0)/status")
  rm hold.end job.log && wait $job
}
measure "folder=$work/shared/run" && base=$held
measure folder= && cost=$((held - base))
((cost <= 128 * 9 / 4)) && holds "128 MiB of blocks cost $cost MiB between saves"
bug "128 MiB of blocks cost $cost MiB between saves, and not 256"
