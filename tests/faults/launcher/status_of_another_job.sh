#!/usr/bin/env bash
# Two jobs share hosts and a secret file. The first has the default ports, so the second is given others.
# `landfall status` on the second's folder must not show the first. CONTROL: each has its own secret.
source "$(dirname "$0")/../harness/hosts.sh"
build program
echo '127.0.0.1 slots=2' >hosts
(umask 077; head -c 32 /dev/urandom | base64 >secret)
[[ -n $control ]] || export LANDFALL_SECRET_FILE=$PWD/secret
start() {
  mkdir "$1"
  (cd "$1" && exec env "${@:2}" landfall run --hosts ../hosts --remote-start "$here/fake-ssh" --job-dir job -- \
    env LABEL="$1" ../program wait >out 2>&1) &
  within 20 have 2 "$1/joined.*" || broken "the $1 job did not start: $(tail -n 1 "$1/out")"
}
start first
start second LANDFALL_PORTS=7000-7063
sleep 0.5
landfall status first/job | grep -q '"first"' || broken "status does not show the first job"
landfall status second/job >answer 2>&1
code=$?
cat answer
! grep -q '"first"' answer || bug "status of the second job exits with $code, and lists the first job's operations"
holds "it does not show the other job"
