#!/usr/bin/env bash
# A model-made test of P7. One job of release 0.4 was copied to backups-0.4 after step 1, and again after step 3. That release
# resumes from step 3 there, and so must this one. CONTROL: only the second backup was made.
# Known issue: two jobs that began apart
source "$(dirname "$0")/../harness/disks.sh"
build saver
cp -r "$here/backups-0.4" run || broken "cannot copy the folder"
! control || rm -r run/checkpoint-1-*
LANDFALL_SIZE=1 ./saver folder=run >log 2>&1
has log 'restored step 3' || bug "$(restored log)"
holds "$(restored log)"
