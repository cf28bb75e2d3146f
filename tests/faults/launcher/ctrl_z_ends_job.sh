#!/usr/bin/env bash
# Ctrl-Z on `landfall run --hosts --restart`, and fg 14 s later. The job commits after each step.
# It must finish, and restart nothing. CONTROL: no Ctrl-Z.
source "$(dirname "$0")/../harness/hosts.sh"
build program
echo '127.0.0.1 slots=3' >hosts
set -m
landfall run --hosts hosts --remote-start "$here/fake-ssh" --restart -- env STEPS=100 ./program commits >out 2>&1 &
launcher=$!
set +m
within 20 grep -q 'view 1 of 3' out || broken "the job did not start"
if [[ -z $control ]]; then
  kill -s TSTP -- -$launcher
  sleep 14
  kill -s CONT -- -$launcher
fi
wait -f $launcher
code=$?
cut -c-150 out | head -n 12
restarts=$(grep -c 'restarting it' out)
((code == 0 && restarts == 0)) && have 3 'part.*' || bug "the job exits with $code after $restarts restarts: $(grep -m1 program: out | cut -c-60)"
holds "the job finished"
