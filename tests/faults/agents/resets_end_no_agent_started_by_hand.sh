#!/usr/bin/env bash
# Agents are started by hand, with no recovery. The first host answers TCP with resets for 4.7 s, which must end no rank. Then an agent
# is killed, and the job must notice that without the long silence. CONTROL: there are no resets.
source "$(dirname "$0")/../harness/agents.sh"
list_hosts 3
export STEPS=2000
for host in 1 2 3; do start_agent $host; done
expect agent1.log '^\[2\] view 1 of 3'
sleep 1
control || ip netns exec h1 nft 'add table ip wall; add chain ip wall i { type filter hook input priority 0; };
  add rule ip wall i iifname != lo tcp dport 24599 reject with tcp reset' || broken "no firewall"
sleep 4.7
control || ip netns exec h1 nft delete table ip wall
sleep 3
! grep -h '^landfall' agent?.log || bug "the resets have ended an agent"
kill -s KILL "${agents[3]}"
within 8 has agent1.log 'lacks its agent on 198.18.5.3: it has gone' || bug "the killed agent is not missed"
holds "only the killed agent has gone"
