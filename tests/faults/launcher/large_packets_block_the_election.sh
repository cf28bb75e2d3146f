#!/usr/bin/env bash
# A model-made test. The large packets that the supervisor and its agent send begin to be dropped. So only that host gets the newest
# record, and can give it to nobody. The others must elect without it. CONTROL: none is dropped.
source "$(dirname "$0")/../harness/agents.sh"
list_hosts 4
# Chance may make that take two rounds, and a commit then gives `no_keeper`. So the ranks ask again.
export STEPS=100 NOTE_BYTES=3000 PATIENT=1
options=(--min-ranks 2)
for host in 1 2 3 4; do start_agent $host; done
expect agent1.log '^\[3\] view 1 of 4'
# The bad host must be the first to answer. So each packet of the others fills a whole bucket, which takes 1 ms.
for host in 2 3 4; do
  tc -n "h$host" qdisc add dev eth0 root tbf rate 12mbit burst 1600 mpu 1500 limit 1mb || broken "no queue"
done
control || nft 'add table bridge cut; add chain bridge cut f { type filter hook forward priority 0; }
  add rule bridge cut f ip saddr 198.18.5.1 tcp sport { 24597, 24599 } meta length > 1400 drop' ||
  broken "no rule"
within 40 test -e part.1 -a -e part.2 -a -e part.3 || bug "the job stands still: $(cat agent?.log | grep '^landfall' | tail -n 1)"
holds "the other three have finished"
