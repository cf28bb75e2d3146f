#!/usr/bin/env bash
# Each rank runs `./program | cat`, which gives 0 whatever the program does. A program that has joined and then failed must fail the
# job all the same, or be restarted. CONTROL: no program fails.
source "$(dirname "$0")/../harness/hosts.sh"
build program
export KIND=view FAILS=0
control && FAILS=-1
# expect_status CODE WHAT ARGUMENT...
expect_status() {
  local code wanted=$1
  run log "${@:3}"
  code=$?
  control && wanted=0
  ((code == wanted)) || bug "the job gave $code for $2: $(last log '^landfall:')"
}
piped=(--stage solve -- sh -c './program parts | cat')
SIGNAL=11 expect_status 1 "a crash" -n 2 "${piped[@]}"
SIGNAL=9 CLOSES=1 expect_status 1 "a crash after close" -n 2 "${piped[@]}"
expect_status 3 "exit(3)" -n 2 "${piped[@]}"
SIGNAL=6 expect_status 1 "a crash in a job of one" -n 1 "${piped[@]}"
SIGNAL=11 expect_status 1 "a crash in an earlier stage" -n 2 -- \
  sh -c 'LANDFALL_STAGE=a ./program parts | cat; LANDFALL_STAGE=b ./program hello'
make_hosts 2 && seq -f 198.18.5.%g 2 >hosts
expect_status 3 "exit(3) on a host" --hosts hosts --remote-start "$here/fake-ssh" --stage solve -- \
  sh -c "KIND=view FAILS=$FAILS ./program parts | cat"

rm -f joined.* part.*
STEPS=60 start log -n 3 --restart --stage solve -- sh -c './program commits | cat'
expect log 'view 1 of 3'
control || kill -s KILL "$(<joined.1)"
wait "$job" || bug "the job did not recover: $(last log '^landfall:')"
have 3 'part.*' || bug "the rank was not restarted"
holds "each failure counted"
