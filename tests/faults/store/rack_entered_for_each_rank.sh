#!/usr/bin/env bash
# A multicast's tile enters a named rack once for each rank if it is small, or if the receivers post one after another.
# CONTROL=1: the tile has 1 MB, and all receivers post together.
# Known issue: entered a rack
source "$(dirname "$0")/../harness/stores.sh"
build_test rack_entered_for_each_rank
ip netns add r0 && ip netns add r1 && ip -n r0 link add eth0 mtu 9000 type veth peer eth0 mtu 9000 netns r1 || broken "no veth"
for rack in 0 1; do ip -n r$rack link set lo up; ip -n r$rack link set eth0 up; done
for ((rank = 0; rank < 16; rank++)); do ip -n r$((rank / 8)) addr add 10.9.0.$((rank + 1))/24 dev eth0; done
for ((rank = 0; rank < 16; rank++)); do
  LANDFALL_RACK=r$((rank / 8)) LANDFALL_INTERFACE=10.9.0.$((rank + 1)) LANDFALL_JOB_DIR=$PWD/job LANDFALL_RANK=$rank LANDFALL_SIZE=16 \
    timeout -s KILL 90 ip netns exec r$((rank / 8)) ./test >>out 2>&1 &
done
wait
verdict
