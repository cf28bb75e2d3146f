#!/usr/bin/env bash
# A job with a hosts file runs twice under mpirun, which has the same process id both times, as in a
# container. Both runs must succeed. CONTROL: the process ids differ.
source "$(dirname "$0")/../harness/hosts.sh"
command -v mpirun >/dev/null || broken "mpirun is missing"
build program
echo '127.0.0.1 slots=2' >hosts
(umask 077; head -c 32 /dev/urandom | base64 >secret)
export LANDFALL_HOSTS=$PWD/hosts LANDFALL_SECRET_FILE=$PWD/secret LANDFALL_JOIN_TIMEOUT=10
run() {
  unshare --pid --fork --mount-proc sh -c "$1 mpirun --allow-run-as-root --oversubscribe --bind-to none -n 2 ./program hello; exit \$?"
}
run '' >first 2>&1 || ! grep -q LANDFALL_JOB_ID first || holds "it asks for an id: $(grep -m1 LANDFALL_JOB_ID first)"
(($(grep -c 'hello from' first) == 2)) || broken "the first run failed: $(grep -m1 . first)"
run "${control:+/bin/true;}" >second 2>&1
code=$?
((code == 0 && $(grep -c 'hello from' second) == 2)) || bug "the second run exits with $code: $(grep -m1 program: second | cut -c-160)"
holds "both runs succeeded"
