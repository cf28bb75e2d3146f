#!/usr/bin/env bash
# A wrapper closes its descriptors and has a TMPDIR of its own, as a container may. Its program crashes behind a pipe, so the job must
# fail. CONTROL: it shares TMPDIR.
# Known issue: status 0 without the part
source "$(dirname "$0")/../harness/hosts.sh"
build program
hide="mount -t tmpfs none $TMPDIR"
control && hide=true
KIND=final FAILS=0 SIGNAL=11 run log -n 2 --job-dir job --stage solve -- unshare --mount \
  python3 -c "import subprocess; subprocess.run('$hide && ./program parts | cat', shell=True)"
code=$?
has log 'cannot write my part' || broken "rank 0 never got to its crash"
((code != 0)) || bug "status 0 without the part of rank 0"
holds "the job gave $code"
