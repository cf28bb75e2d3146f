#!/usr/bin/env bash
# A model-made test of running.md: a final commit waits only a few seconds for output that the remote command holds back. That
# command appends its errors to a file, and a monitor beside each rank prints a line every second.
# CONTROL: the monitor prints nothing.
source "$(dirname "$0")/../harness/hosts.sh"
build reporter
make_hosts 2
printf '198.18.5.%s\n' 1 2 >hosts
echo "exec '$faults/launcher/fake-ssh' \"\$@\" 2>>ssh.log" >remote
cat >task <<END
until [ -e committed ]; do [ $CONTROL = 1 ] || echo 'load is fine'; sleep 1; done &
LINES=3 exec ./reporter
END
timeout 15 landfall run --hosts hosts --remote-start "sh remote" -- sh task >log 2>&1
code=$?
[[ -e printed ]] || broken "the ranks never came to their commit"
[[ -e committed ]] || bug "the final commit never came, and the job ended with $code"
((code == 0)) || bug "the job gave $code"
holds "the commit was made"
