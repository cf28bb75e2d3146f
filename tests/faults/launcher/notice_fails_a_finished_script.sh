#!/usr/bin/env bash
# A script solves, in views and with notices, and then writes its parts in a short stage that ends with a final commit. One agent of three
# gets SIGTERM in the last seconds, and holds it back. No rank has the signal, and all do their whole work. The job must give 0.
# CONTROL: no signal.
source "$(dirname "$0")/../harness/hosts.sh"
build program
make_hosts 3 && seq -f 198.18.5.%g 3 >hosts
cat >script <<'END'
set -e
LANDFALL_STAGE=solve STEPS=80 WATCHES_FROM=1 ./program commits
rm "part.$LANDFALL_RANK"
LANDFALL_STAGE=write KIND=final ./program parts
END
start log --hosts hosts --remote-start "$here/fake-ssh" --min-ranks 1 -- sh script
expect log '\[1\] view 1 of 3'
sleep 2
script=$(($(ps -o ppid= "$(<joined.1)")))
control || kill -s TERM "$(($(ps -o ppid= "$script")))"
wait "$job"
code=$?
have 3 'part.*' || broken "not all ranks have finished"
((code == 0)) || bug "the finished job gave $code: $(last log '^landfall:')"
holds "the job gave 0"
