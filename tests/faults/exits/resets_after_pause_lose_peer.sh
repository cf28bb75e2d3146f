#!/usr/bin/env bash
# F16: a model-made test of a pause of 3.5 s and then 8 s of a firewall's resets, under a timeout of
# 60 s. CONTROL=1: there is no pause.
source "$(dirname "$0")/../harness/pairs.sh"
build waiter
start_pair 1 || broken "the ranks did not join"
sleep 2
control || { kill -STOP "$far" && sleep 3.5; }
nsenter -t "$far" -n nft 'add table inet f; add chain inet f c { type filter hook input priority 0; }
  add rule inet f c meta l4proto tcp reject with tcp reset' || broken "no firewall"
kill -CONT "$far"
! within 8 has near-1.log ended || bug "a running peer was lost: $(first near-1.log ended)"
holds "nobody was lost"
