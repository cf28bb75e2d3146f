#!/usr/bin/env bash
# In a script's first stage, rank 1 crashes after the final commit and before it has written its part. The script goes on. In the second
# stage the rank is killed, and is restarted or left out, or its host is lost. That makes up for nothing of the first stage, so the
# job must not give 0. CONTROL: the rank is not killed.
source "$(dirname "$0")/../harness/hosts.sh"
build program
cat >rank <<'END'
LANDFALL_STAGE=solve KIND=final FAILS=1 SIGNAL=11 ./program parts | cat
[ ! -e part.$LANDFALL_RANK ] || mv part.$LANDFALL_RANK result.$LANDFALL_RANK
LANDFALL_STAGE=plot STEPS=60 ./program commits
END
wrong=()
for recovery in --restart --min-ranks=2; do
  rm -f log joined.* part.* result.*
  start log -n 3 "$recovery" -- sh rank
  expect log '\[1\] view . of 3'
  control || kill -s KILL "$(<joined.1)"
  wait "$job" && ! have 3 'result.*' && wrong+=("$recovery")
done
rm -f log joined.* part.* result.*
make_hosts 3 && seq -f 198.18.5.%g 3 >hosts
start log --hosts hosts --remote-start "$here/fake-ssh" --min-ranks=2 -- sh rank
expect log '\[1\] view . of 3'
sleep 1.5
control || ip netns pids h2 | xargs kill -s KILL
wait "$job" && ! have 3 'result.*' && wrong+=("a lost host")
((${#wrong[@]} == 0)) || bug "status 0 without rank 1's result of the first stage, with ${wrong[*]}"
holds "the crash counted"
