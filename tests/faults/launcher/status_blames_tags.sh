#!/usr/bin/env bash
# Rank 2 is cut off from the other ranks, but not from the operator. All tags of the program match, so
# `landfall status` must not say that they do not. CONTROL: nothing is cut.
source "$(dirname "$0")/../harness/hosts.sh"
build program
make_hosts 4
printf '198.18.5.%s\n' 1 2 3 4 >hosts
landfall run --hosts hosts --remote-start "$here/fake-ssh" --job-dir job -- env STEPS=2000 BYTES=4096 ./program steps >out 2>&1 &
within 20 have 4 'joined.*' || broken "the job did not start: $(tail -n 1 out)"
sleep 1
[[ -n $control ]] || ip netns exec h3 nft 'add table ip cut
  add chain ip cut in { type filter hook input priority 0; }; add rule ip cut in ip saddr 198.18.5.1-198.18.5.4 drop
  add chain ip cut out { type filter hook output priority 0; }; add rule ip cut out ip daddr 198.18.5.1-198.18.5.4 drop' ||
  broken "nft failed"
for _ in 1 2 3 4; do
  sleep 1
  landfall status job >answer 2>&1 || broken "status failed: $(head -n 1 answer)"
  grep -q 'tags do not match' answer || continue
  head -n 6 answer
  bug "it says that the tags do not match, and lists $(grep -A2 'tags do not match' answer | grep -o 'tag [0-9][0-9]*' | xargs)"
done
holds "it does not blame the tags"
