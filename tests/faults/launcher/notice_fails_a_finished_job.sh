#!/usr/bin/env bash
# One agent of three gets SIGTERM in the job's last seconds, and holds it back. No rank has the signal. All do their whole work and exit
# with 0, with no final commit, and that host's rank is the last by a second. The job must give 0.
# CONTROL: no signal.
source "$(dirname "$0")/../harness/hosts.sh"
build program
make_hosts 3 && seq -f 198.18.5.%g 3 >hosts
start log --hosts hosts --remote-start "$here/fake-ssh" --min-ranks 1 --stage solve -- \
  sh -c 'STEPS=80 WATCHES_FROM=1 ./program commits && sleep $((LANDFALL_RANK == 1))'
expect log '\[1\] view 1 of 3'
sleep 2
script=$(($(ps -o ppid= "$(<joined.1)")))
control || kill -s TERM "$(($(ps -o ppid= "$script")))"
wait "$job"
code=$?
have 3 'part.*' || broken "not all ranks have finished"
((code == 0)) || bug "the job gave $code: $(grep '^landfall:' log | xargs -d '\n')"
holds "the job gave 0"
