#!/usr/bin/env bash
# A model-made test. NFS may report ENOENT for a rename that has succeeded. That must fail neither `join` nor `prepare`, but a
# draft that is really gone must.
source "$(dirname "$0")/../harness/disks.sh"
build saver
compile repeated_rename.so gcc -shared -fPIC "$here/repeated_rename.c"
repeating=(env "LD_PRELOAD=$work/repeated_rename.so")
run log -n 2 -- "${repeating[@]}" ./saver
[[ $(grep -c 'has pid' log) == 2 ]] || bug "$(first log 'gives up')"

printf '%s\n' task,rank,work_us,bytes,inputs 0,0,1,8, 1,1,1,8,0 >graph.csv
"${repeating[@]}" landfall prepare graph.csv parts >log 2>&1 || bug "$(last log .)"
! TAKES_DRAFT=1 "${repeating[@]}" landfall prepare graph.csv parts >log 2>&1 || bug "an older part passed for the new one"
holds "both ranks joined, and the parts were written"
