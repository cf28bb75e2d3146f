#!/usr/bin/env bash
# shellcheck disable=SC2086  # Lists of words are split on purpose.
# O4, K1. The launcher and all its children get SIGTERM at once, as from a service manager. The ranks save
# 2 s later and exit. The next job must resume from that. CONTROL=1: only the launcher gets it.
source "$(dirname "$0")/../harness/file_server.sh"
build solver
for how in --restart '--link 1gbit'; do
  rm -rf run
  start job.log -n 3 $how -- ./solver plain folder="$work"/run to=100000 every=100000 ms=20 term_ms=2000
  for rank in 0 1 2; do expect job.log "rank $rank: restored"; done; sleep 0.5
  if control; then kill -TERM $job; else kill -TERM $job $(pgrep -P $job); fi
  wait $job
  has job.log 'saved after SIGTERM' || bug "with $how, nothing was saved: $(first job.log 'failed|landfall: ')"
  run next.log -n 3 -- ./solver plain folder="$work"/run to=1
  has next.log 'restored step' || bug "with $how, the next job $(first next.log 'restored|failed')"
done
holds "the last save counted"
