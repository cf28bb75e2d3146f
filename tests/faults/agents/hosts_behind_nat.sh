#!/usr/bin/env bash
# Agents by hand, on hosts that each have a private address and a public one that a router translates, as in a cloud. The hosts file
# has the public ones. The rank beside the supervisor crashes, and the others must go on. CONTROL: the router also passes packets for
# the private addresses.
source "$(dirname "$0")/../harness/agents.sh"
mount -t tmpfs tmpfs /run && echo 1 >/proc/sys/net/ipv4/ip_forward || broken "no router"
nft 'add table ip r; add chain ip r in { type nat hook prerouting priority -100; };
  add chain ip r out { type nat hook postrouting priority 100; }; add chain ip r pass { type filter hook forward priority 0; }'
control || nft 'add rule ip r pass ct status ! dnat drop' || broken "no firewall"
for i in 1 2 3; do
  ip netns add "h$i" && ip link add "v$i" up type veth peer name eth0 netns "h$i" && ip address add "10.0.$i.1/24" dev "v$i" &&
    ip -n "h$i" -batch - <<<"address add 10.0.$i.2/24 dev eth0
      link set eth0 up
      link set lo up
      route add default via 10.0.$i.1" &&
    nft "add rule ip r in ip daddr 198.18.5.$i dnat to 10.0.$i.2
      add rule ip r out ip saddr 10.0.$i.2 ct status dnat snat to 198.18.5.$i" || broken "no host $i"
done
seq -f 198.18.5.%g 3 >hosts
export STEPS=100
for host in 1 2 3; do
  options=(--min-ranks 2 --host "198.18.5.$host")
  start_agent $host
done
expect agent1.log 'view 1 of 3'
sleep 1
kill -s KILL "$(<joined.0)"
wait "${agents[1]}" || bug "the job gave $?: $(first agent1.log 'keeper')"
expect_success 2 2 3
holds "the job has finished"
