#!/usr/bin/env bash
# A model-made test of I15: a row that can be read in two ways is refused. Two rows have a ditto mark, the first in the
# last column and the next in the column before. CONTROL: both are in the last.
source "$(dirname "$0")/../harness/graphs.sh"
if control; then notes='b,"'; else notes='",'; fi
printf '%s\n' host,slots,rack,note 127.0.0.1,1,a,new '127.0.0.2,1,b,"' "127.0.0.3,1,$notes" 127.0.0.4,1,c,old >hosts
landfall run --hosts hosts --remote-start "$(dirname "$0")/fake-ssh" -- printenv HOST >out 2>errors
code=$?
show out errors
grep -q 'line [0-9]' errors && holds "$(head -n 1 errors)"
((code == 0)) || broken "status $code"
(($(wc -l <out) == 4)) || bug "status 0 and no warning, but the job ran on $(wc -l <out) of 4 hosts"
holds "all hosts were used"
