#!/usr/bin/env bash
# A rank writes a result into the job folder, under a name that every job needs. It must stay. CONTROL: the name has an ending.
# Known issue: has removed
source "$(dirname "$0")/../harness/hosts.sh"
result=job/size${control:+.dat}
run log -n 1 --job-dir job -- sh -c "echo result >$result" || broken "the job failed"
[[ -s $result ]] || bug "the job gave 0, and has removed the result"
holds "the result is there"
