#!/usr/bin/env bash
# A model-made test of running.md: a SIGKILL after the final commit is made up for if what the rank printed before has come. The
# remote command appends its errors to a file. CONTROL: it passes them on.
source "$(dirname "$0")/../launcher/lib.sh"
build ../gates/reporter
make_hosts 2
printf '198.18.5.%s\n' 1 2 >hosts
echo "exec '$faults/launcher/fake-ssh' \"\$@\" $(control || echo '2>>ssh.log')" >remote
run log --hosts hosts --remote-start "sh remote" --min-ranks 1 -- env LINES=3 KILLED=1 ./reporter
code=$?
[[ -e committed && $(grep -c result log) == 3 ]] || broken "there is no result"
((code == 0)) || bug "all output came, yet the job gave $code: $(last log 'made up')"
holds "the job ends with 0"
