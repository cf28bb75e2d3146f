#!/usr/bin/env bash
# A model-made test of O13. A job goes on without its killed rank 2. A second job with the same secret file then puts
# its rank 2 on that host. `landfall status` of the first must not show it. CONTROL: each job has its own secret.
source "$(dirname "$0")/../harness/hosts.sh"
build program
make_hosts 5
(umask 077; head -c 32 /dev/urandom | base64 >secret)
control || export LANDFALL_SECRET_FILE=$PWD/secret
# launch NAME MODE HOST...
launch() {
  mkdir "$1" && printf '198.18.5.%s\n' "${@:3}" >"$1/hosts"
  (cd "$1" && exec landfall run --hosts hosts --remote-start "$here/fake-ssh" --job-dir job --min-ranks 2 -- \
    env LABEL="$1" STEPS=2000 ../program "$2" >"../$1.log" 2>&1) &
  within 20 have 3 "$1/joined.*" || broken "the $1 job did not start"
}
launch first commits 1 2 3
expect first.log 'view 1 of 3'
kill -s KILL "$(<first/joined.2)"
expect first.log 'view . of 2'
launch second wait 4 5 3
sleep 0.5
landfall status first/job >answer 2>&1 || broken "status failed"
cat answer
! has answer '"second"' || bug "status of the first job lists the second job's operations: $(head -n 1 answer)"
holds "it does not show the other job"
