#!/usr/bin/env bash
# A model-made test of running.md: a rank that is killed in the second stage is made up for, if what it printed before the first's
# final commit has come. The remote command appends its errors to a file. CONTROL: it passes them on.
source "$(dirname "$0")/../harness/hosts.sh"
build reporter
build program
cat >stages <<'END'
LANDFALL_STAGE=one LINES=3 ./reporter || exit
LANDFALL_STAGE=two STEPS=60 ./program commits
END
make_hosts 2
printf '198.18.5.%s\n' 1 2 >hosts
echo "exec '$faults/launcher/fake-ssh' \"\$@\" $(control || echo '2>>ssh.log')" >remote
start log --hosts hosts --remote-start "sh remote" --min-ranks 1 -- sh stages
expect log 'view.1'
expect joined.1 .
kill -s KILL "$(<joined.1)" || broken "the second stage has ended"
wait "$job"
code=$?
[[ -e committed && $(grep -c result log) == 3 ]] || broken "there is no result"
((code == 0)) || bug "all output came, yet the job gave $code: $(last log 'made up')"
holds "the job ends with 0"
