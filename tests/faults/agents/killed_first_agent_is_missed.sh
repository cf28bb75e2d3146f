#!/usr/bin/env bash
# Agents are started by hand. The supervisor is killed alone, which must cost no rank. Then the agent
# beside the next one is killed, which the job must notice without the long silence. CONTROL: another agent is killed.
# Known issue: the killed agent is not missed
source "$(dirname "$0")/../harness/agents.sh"
list_hosts 4
printf '#!/bin/sh\necho up; exec sleep 300\n' >program  # So no keeper retires a rank first.
options=(--spare-hosts 1)
for host in 1 2 3 4; do start_agent $host; done
for rank in 0 1 2; do expect agent1.log "^\[$rank\] up"; done
sleep 1
pkill -KILL -f -- '--link supervisor'
within 10 grep -q 'has taken over' agent?.log || bug "nobody has taken over"
sleep 6
! grep -h 'lacks its agent' agent?.log || bug "a supervisor's end was taken for its agent's"
heir=$(sed -n 's/^landfall: 198.18.5.\(.\) has taken over.*/\1/p' agent?.log)
victim=$heir
control && victim=$((heir % 3 + 1))
kill -s KILL "${agents[victim]}"
within 12 grep -q "lacks its agent on 198.18.5.$victim: it has gone" agent?.log || bug "the killed agent is not missed within 12 s"
holds "$(grep -h '^landfall' agent?.log | tr '\n' ';')"
