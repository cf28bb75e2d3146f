#!/usr/bin/env bash
# The hosts file has a line for each slot, and goes round its three hosts twice. With --spare-hosts 1
# the last host must get no rank, or the file must be refused. CONTROL: each host's lines are together.
source "$(dirname "$0")/../harness/hosts.sh"
printf '127.0.0.%s\n' 1 2 3 1 2 3 >hosts
[[ -z $control ]] || sort -o hosts hosts
timeout 60 landfall run --hosts hosts --remote-start "$here/fake-ssh" --spare-hosts 1 -- sh -c 'echo "on $HOST"' >out 2>&1
code=$?
sort out
((code != 0)) && ! grep -q '] on ' out && grep -qi spare out && [[ -z $control ]] && holds "refused: $(tail -n 1 out)"
((code == 0)) && grep -q 'on 127.0.0.1' out || broken "the job ended with $code"
! grep -q 'on 127.0.0.3' out || bug "the job has $(grep -c '] on ' out) ranks, and $(grep -c 'on 127.0.0.3' out) of them is on the spare host"
holds "the spare host has no rank"
