#!/usr/bin/env bash
# A model-made test of running.md: a final commit does not wait for output that nobody reads, or that the remote command holds
# back until its end.
source "$(dirname "$0")/../harness/hosts.sh"
build reporter
make_hosts 2
printf '198.18.5.%s\n' 1 2 >hosts
echo "'$faults/launcher/fake-ssh' \"\$@\" | tac | tac" >holder
run log --hosts hosts --remote-start "sh holder" -- env LINES=3 ./reporter || bug "with held output, the job gave $?"
rm committed
landfall run --hosts hosts --remote-start "$faults/launcher/fake-ssh" --stage one -- \
  sh -c 'yes $(printf %0999d 0) | head -c 9M & ./reporter && wait' 2>log |
  { within 30 test -e committed && touch in_time; cat >/dev/null; }
[[ -e in_time ]] || bug "the commit waited for a reader"
holds "both commits were made"
