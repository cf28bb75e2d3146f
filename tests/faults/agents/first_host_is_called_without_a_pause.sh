#!/usr/bin/env bash
# Agents are started by hand. The first host's agent is killed, and started again once another host has taken over.
# That one keeps calling the first host, and must pause between calls. CONTROL: another agent is killed.
source "$(dirname "$0")/../harness/agents.sh"
list_hosts 4
printf '#!/bin/sh\necho up; exec sleep 300\n' >program
options=(--spare-hosts 1)
for host in 1 2 3 4; do start_agent $host; done
for rank in 0 1 2; do expect agent1.log "^\[$rank\] up"; done
sleep 1
victim=1
control && victim=2
kill -s KILL "${agents[victim]}"
control || within 20 grep -q "has taken over" agent?.log || broken "nobody has taken over"
start_agent $victim again.log
calls() { ip netns exec h1 awk '$1 == "Tcp:" && $7 != "PassiveOpens" { print $7 }' /proc/net/snmp; }
sleep 2
before=$(calls)
sleep 3
! gone "${agents[victim]}" || broken "the new agent has ended: $(<again.log)"
count=$(($(calls) - before))
((count <= 50)) || bug "the first host has taken $count calls in 3 s"
holds "the first host has taken $count calls in 3 s"
