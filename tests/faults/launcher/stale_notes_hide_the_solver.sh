#!/usr/bin/env bash
# A script runs a short first stage through Python's `subprocess`, which closes descriptors, and then the solver. One agent of three gets
# SIGTERM. The solver asks for notices, so it must get one, and not the signal. CONTROL: Python keeps the descriptors open.
source "$(dirname "$0")/../harness/hosts.sh"
build program
make_hosts 3 && seq -f 198.18.5.%g 3 >hosts
closes=True
control && closes=False
cat >script <<'END'
set -e
LANDFALL_STAGE=mesh python3 -c "import subprocess; subprocess.check_call(['./program', 'hello'], close_fds=$1)"
LANDFALL_STAGE=solve STEPS=400 WATCHES_FROM=1 exec ./program commits
END
start log --hosts hosts --remote-start "$here/fake-ssh" --min-ranks 1 -- sh script "$closes"
expect log '\[1\] view 1 of 3'
sleep 2
kill -s TERM "$(($(ps -o ppid= "$(<joined.1)")))"
within 5 test -e notice.1 || bug "the solver got no notice: $(first log '^landfall:.*rank 1')"
holds "the solver got its notice"
