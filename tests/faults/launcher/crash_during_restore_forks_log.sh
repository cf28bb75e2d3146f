#!/usr/bin/env bash
# A model-made test of "one history ... whatever keepers, logs and folders come back". The operator stops the launcher for a
# moment to swap the job folder for a backup, and a rank crashes meanwhile. Its restart must get in. CONTROL: no swap.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 4 100000
start log -n 4 ${LINK:+--link "$LINK"} --restart --max-restarts 20 --job-dir job -- landfall replay graph.csv --no-simulate --workers 1 --checkpoint-every 0.001
expect log 'saved [0-9]'
is_back() { (($(grep -c 'view [0-9]*: 4 ranks' log) > $1)) || has log 'does not have the log'; }
# The launcher must not yet have read the keeper's newest entry, which it does within 0.1 s. So there are several rounds.
for round in {1..15}; do
  cp -a job backup 2>/dev/null
  victim=$(pid_of 1) entries=(job/log-*) views=$(grep -c 'view [0-9]*: 4 ranks' log)
  within 30 test -e "job/log-$((${#entries[@]} + 3))" || broken "no commits"
  kill -s STOP "$job"
  if control; then rm -r backup; else mv job "old$round" && mv -T backup job; fi
  kill -s KILL "$victim"
  within 10 gone "$victim"
  kill -s CONT "$job"
  within 40 is_back "$views" || bug "in round $round, no view took the restart in"
  ! has log 'does not have the log' || bug "in round $round: $(first log 'does not have the log')"
done
holds "every restart got in"
