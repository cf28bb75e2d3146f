#!/usr/bin/env bash
# The ranks of `run --hosts --restart` get their ports by `-- env LANDFALL_PORTS=...`. Rank 1 is stopped,
# and must be replaced a few seconds after rank 0 has lost it. CONTROL: the launcher has that variable too.
source "$(dirname "$0")/../harness/hosts.sh"
build program
echo '127.0.0.1 slots=3' >hosts
[[ -z $control ]] || export LANDFALL_PORTS=7000-7063
landfall run --hosts hosts --remote-start "$here/fake-ssh" --restart -- \
  env LANDFALL_PORTS=7000-7063 SECONDS_TO_WAIT=100 ./program wait >out 2>&1 &
within 20 have 3 'joined.*' || broken "the job did not start: $(tail -n 1 out)"
sleep 0.5
old=$(<joined.1)
kill -s STOP "$old"
within 15 grep -q 'lost rank 1' out || broken "nobody lost rank 1"
is_replaced() { [[ $(<joined.1) != "$old" ]]; }
within 35 is_replaced || bug "35 s after a survivor lost the stopped rank, it has not been replaced"
holds "the stopped rank was replaced"
