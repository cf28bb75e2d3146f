#!/usr/bin/env bash
# A rank that has a block of 64 MiB in its cache gets a link of 20 Mbit/s. Another rank then gets the block, whose owner is idle and has a
# fast link. That must take under 5 s. In the control the slow rank does not have the block.
source "$(dirname "$0")/../harness/stores.sh"
build_test stores; hosts 3
LEAD=1 job 3 r slow_holder 67108864 "tc qdisc add dev eth0 root tbf rate 20mbit burst 32kb limit 128kb"
verdict
