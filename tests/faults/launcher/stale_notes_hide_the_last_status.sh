#!/usr/bin/env bash
# A script runs a short first stage through Python's `subprocess`, which closes descriptors. Its last program runs behind a pipe, and
# exits with 3 on rank 0, without its part. The job must not give 0. CONTROL: Python keeps the descriptors open.
source "$(dirname "$0")/../harness/hosts.sh"
build program
closes=True
control && closes=False
cat >script <<'END'
set -e
LANDFALL_STAGE=mesh python3 -c "import subprocess; subprocess.check_call(['./program', 'hello'], close_fds=$1)"
LANDFALL_STAGE=solve KIND=plain FAILS=0 DELAY_MS=500 ./program parts | cat
END
run log -n 2 -- sh script "$closes"
code=$?
has log 'cannot write my part' || broken "rank 0 never got to its failure"
((code != 0)) || bug "status 0 without the part of rank 0"
holds "the job gave $code"
