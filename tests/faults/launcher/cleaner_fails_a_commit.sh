#!/usr/bin/env bash
# A cleaner removes a local job's default job folder while its ranks commit. The job has no recovery, and must succeed.
# CONTROL: no cleaner.
source "$(dirname "$0")/../harness/hosts.sh"
build program
for _ in 1 2 3; do
  rm -f log
  STEPS=60 start log -n 2 -- ./program commits
  expect log 'view 1'
  sleep 1
  control || rm -rf "$TMPDIR"/landfall-* 2>/dev/null
  wait "$job" || bug "the job gave $?: $(first log 'program:')"
done
holds "each job succeeded"
