#!/usr/bin/env bash
# A model-made test of a job of one rank behind a wrapper, with --restart. The rank is killed after some
# commits. The job may fail, but must not forget them and give out view 1 again. CONTROL: no wrapper.
source "$(dirname "$0")/../harness/hosts.sh"
build program
if control; then wrapper=(); else wrapper=(timeout 50); fi
STEPS=80 start log -n 1 --restart -- "${wrapper[@]}" ./program commits
expect log 'view 1 of 1'
sleep 1
kill -s KILL "$(<joined.0)"
wait "$job"
code=$?
has log 'restarting it' || broken "nothing was restarted"
(($(grep -c 'view 1 of' log) == 1)) || bug "view 1 was given out twice, and the job gave $code"
holds "the job gave $code"
