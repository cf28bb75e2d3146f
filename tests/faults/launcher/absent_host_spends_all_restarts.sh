#!/usr/bin/env bash
# An agent that was started by hand leaves, and no other comes. One restart may wait for that host, and the job must then end.
source "$(dirname "$0")/../harness/agents.sh"
list_hosts 3
export STEPS=2000 LANDFALL_JOIN_TIMEOUT=3
options=(--restart)
for host in 1 2 3; do start_agent $host; done
expect agent1.log '^\[2\] view 1 of 3'
kill -s INT "${agents[3]}"
within 10 has agent1.log '^landfall: rank 2 exited with code 255$' || bug "$(grep -c 'restarting it' agent1.log) restarts so far"
(($(grep -c 'restarting it' agent1.log) == 1)) || bug "more than one restart has waited"
holds "one restart has waited"
