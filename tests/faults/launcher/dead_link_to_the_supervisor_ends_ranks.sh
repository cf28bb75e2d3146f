#!/usr/bin/env bash
# One link dies, between the supervisor's host and another. The ranks go round it, so it must fail nothing. CONTROL: the dead link is
# between two other hosts.
# Heavy: it waits out an agent's 34 s.
# Known issue: the ranks went round the link
source "$(dirname "$0")/../harness/agents.sh"
list_hosts 4
export STEPS=1000
for host in 1 2 3 4; do start_agent $host; done
expect agent1.log 'view 1 of 4'
one=1
control && one=2
for pair in "$one 3" "3 $one"; do
  ip netns exec "h${pair% *}" nft "add table ip cut; add chain ip cut in { type filter hook input priority 0; }
    add rule ip cut in ip saddr 198.18.5.${pair#* } drop" || broken "cannot cut the link"
done
sleep 20
! gone "$(<joined.2)" && ! has agent1.log 'view 2' || broken "the ranks have not gone round the link"
wait "${agents[1]}" || bug "the ranks went round the link, but the job gave $?: $(first agent1.log '^landfall:')"
holds "the job gave 0"
