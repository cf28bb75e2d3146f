#!/usr/bin/env bash
# Agents by hand. For 29 s, the hosts' firewalls answer the supervisor's port with resets, and pass the agents' own. No supervisor fails,
# and no rank may end. Chance decides who wins the elections, so eight jobs run side by side. CONTROL: there are no resets.
source "$(dirname "$0")/../harness/agents.sh"
list_hosts 4
printf '#!/bin/sh\necho up; exec sleep 300\n' >program
for job in {1..8}; do
  options=(--restart --keeper-port $((19000 + 10 * job))) LANDFALL_JOB_ID=run-$job
  for host in 1 2 3 4; do start_agent $host "job$job-$host.log"; done
done
for job in {1..8}; do
  for rank in 0 1 2 3; do expect "job$job-1.log" "^\[$rank\] up"; done
done
sleep 2
on_all() { for host in 1 2 3 4; do control || ip netns exec "h$host" nft "$1" || broken "no firewall"; done; }
on_all "add table ip wall; add chain ip wall i { type filter hook input priority 0; };
  add rule ip wall i iifname != lo tcp dport { $(seq -s , 19011 10 19081) } reject with tcp reset"
sleep 29
on_all 'delete table ip wall'
sleep 8
left=$(pgrep -cfx 'sleep 300')
((left == 32)) || bug "$left of 32 ranks are left: $(grep -h 'job ends' job*.log | head -n 1)"
holds "all ranks run"
