#!/usr/bin/env bash
# Both hosts of a job are lost, one after the other, and their ranks move to the spare host.
# `landfall status` must still find the job by its folder. CONTROL: only one host is lost.
source "$(dirname "$0")/../harness/hosts.sh"
build program
make_hosts 3
printf '198.18.5.1\n198.18.5.2\n198.18.5.3 slots=2\n' >hosts
landfall run --hosts hosts --remote-start "$here/fake-ssh" --spare-hosts 1 --job-dir job -- \
  env STEPS=2000 ./program commits >out 2>&1 &
view=1
await_view() { within 30 grep -q "^\[1\] view $view of 2" out || broken "view $view did not begin"; }
for rank in 0 $([[ -n $control ]] || echo 1); do
  await_view
  ip link set v$((rank + 1)) down
  kill -s KILL "$(<joined."$rank")"
  ((++view))
done
await_view
landfall status job >answer 2>&1
kill -0 "$(<joined.0)" "$(<joined.1)" || broken "the job has ended"
grep -q '2 running' answer || bug "of a running job: $(head -n 1 answer)"
holds "$(head -n 1 answer)"
