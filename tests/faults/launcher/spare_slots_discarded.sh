#!/usr/bin/env bash
# A spare host has three slots. Rank 1 is killed, moves there, and is killed again. Then rank 2 is killed.
# It must move to a free slot there. CONTROL: rank 1 is killed only once.
source "$(dirname "$0")/../harness/hosts.sh"
build program
make_hosts 2
printf '198.18.5.1 slots=4\n198.18.5.2 slots=3\n' >hosts
landfall run --hosts hosts --remote-start "$here/fake-ssh" --spare-hosts 1 --min-ranks 3 -- \
  env STEPS=150 ./program commits >out 2>&1 &
launcher=$!
view=0
for rank in 1 $([[ -n $control ]] || echo 1) 2; do
  within 20 grep -q "^\[0\] view $((++view)) " out || broken "view $view did not begin"
  sleep 0.3
  kill -s KILL "$(<joined."$rank")"
done
wait $launcher
code=$?
grep '^landfall:' out
((code == 0)) && [[ -e part.2 ]] || bug "rank 2 was not moved although the spare host is up and empty, and the job exits with $code"
holds "rank 2 has moved, and the job has finished"
