#!/usr/bin/env bash
# A model-made test. The supervisor's host begins to drop large packets both ways, so the commits of other hosts never reach its
# keeper. The others must elect another. CONTROL: it drops none.
# Known issue: the job stands still
# Heavy: it waits for the job that stands still
source "$(dirname "$0")/../harness/agents.sh"
list_hosts 4
export STEPS=100 NOTE_BYTES=3000
options=(--min-ranks 2)
for host in 1 2 3 4; do start_agent $host; done
expect agent1.log '^\[3\] view 1 of 4'
for host in 1 2 3 4; do
  control || ip netns exec h$host nft "add table ip cut; add chain ip cut i { type filter hook input priority 0; }
    add rule ip cut i iifname eth0 $( ((host == 1)) || echo ip saddr 198.18.5.1) meta length > 1400 drop" || broken "no rule"
done
within 40 test -e part.1 -a -e part.2 -a -e part.3 || bug "the job stands still: $(cat agent?.log | grep '^landfall' | tail -n 1)"
holds "the other three have finished"
