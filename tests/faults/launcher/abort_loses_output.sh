#!/usr/bin/env bash
# Three ranks on a host with an agent print and flush 1,500 lines each. Then rank 1 aborts, while the
# reader of the launcher's output is 4 s behind. CONTROL: rank 1 exits with 3 instead.
source "$(dirname "$0")/../harness/hosts.sh"
build program
echo '127.0.0.1 slots=3' >hosts
{
  timeout 60 landfall run --hosts hosts --remote-start "$here/fake-ssh" --agents yes -- \
    env LINES=1500 EXITS="$control" ./program talk 2>errors
  echo $? >code
} | { within 20 have 3 'flushed.*' && touch ready; sleep 4; cat; } >out
cat errors
[[ -e ready ]] || broken "the ranks could not flush their lines"
(($(<code) == 3)) || broken "the job ended with $(<code)"
lines=$(grep -cE '^\[[0-2]\] line [0-9]{6} 0{80}$' out)
((lines == 4500)) || bug "$lines of the 4500 lines that were flushed before the abort appeared"
holds "all 4500 lines appeared"
