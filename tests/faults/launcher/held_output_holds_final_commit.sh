#!/usr/bin/env bash
# A model-made test of running.md: a final commit does not wait for a remote command that holds the output back until its end.
# It waits for a reader, and is made as soon as that reads.
source "$(dirname "$0")/../harness/hosts.sh"
build reporter
make_hosts 2
printf '198.18.5.%s\n' 1 2 >hosts
echo "'$faults/launcher/fake-ssh' \"\$@\" | tac | tac" >holder
run log --hosts hosts --remote-start "sh holder" -- env LINES=3 ./reporter || bug "with held output, the job gave $?"
rm committed
landfall run --hosts hosts --remote-start "$faults/launcher/fake-ssh" --stage one -- \
  sh -c 'yes $(printf %0999d 0) | head -c 100K; yes $(printf %0999d 0) | head -c 9M & ./reporter && wait' 2>log |
  { within 3 test -e committed && touch early; cat >/dev/null; }
status=${PIPESTATUS[0]}
[[ ! -e early ]] || bug "the commit did not wait for a reader"
[[ -e committed && $status == 0 ]] || bug "once the output was read, the job gave $status"
holds "both commits were made"
