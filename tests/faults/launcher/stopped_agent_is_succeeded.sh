#!/usr/bin/env bash
# An agent is stopped while its rank runs on, and the operator starts another on that host. That must end the first and its
# rank, and run the rank itself. Then the first host's agent is killed. Its rank and its supervisor must go with it, and
# another take over. Then that one is killed too, and the last agent must end its rank, since only a majority goes on.
source "$(dirname "$0")/../harness/agents.sh"
list_hosts 3
export STEPS=2000
options=(--restart)
for host in 1 2 3; do start_agent $host; done
expect agent1.log '^\[2\] view 1 of 3'
old=("${agents[3]}" "$(<joined.2)")
kill -s STOP "${old[0]}"
start_agent 3 new.log
within 25 has agent1.log '^\[2\] view [2-9] of 3' || bug "the rank is not back: $(grep -h '^landfall' agent1.log new.log)"
for pid in "${old[@]}"; do gone "$pid" || bug "the old agent or its rank is left"; done
kill -s KILL "${agents[1]}"
within 5 gone "$(<joined.0)" || bug "rank 0 has outlived its agent"
within 2 has new.log 'has taken over' || bug "nobody has taken over"
kill -s KILL "${agents[3]}"
within 36 gone "$(<joined.1)" || bug "rank 1 has outlived the majority"
! wait "${agents[2]}" || bug "an agent gave 0 for a job that was cut short"
! has agent2.log "taken over" || bug "a minority has taken over"
holds "$(<agent2.log)"
