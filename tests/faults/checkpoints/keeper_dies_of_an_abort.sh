#!/usr/bin/env bash
# A model-made test of a keeper whose standard error cannot be written: a full disk, or a pipe whose reader took the address and left.
# The job is aborted, and a restarted rank must hear so. In the control, standard error is a file.
source "$(dirname "$0")/../harness/base.sh"
build ../network/talk
echo 'localhost slots=2' >hosts
(umask 077 && echo 0123456789abcdef0123456789abcdef >secret)
export LANDFALL_HOSTS=hosts LANDFALL_SECRET_FILE=secret LANDFALL_SIZE=2 LANDFALL_JOIN_TIMEOUT=4
port=7100 ended=
for output in full pipe; do
  export LANDFALL_JOB_ID=$output LANDFALL_KEEPER=127.0.0.1:$((++port))
  if control; then
    landfall keeper --port $port >address 2>keeper.log &
  elif [ $output = full ]; then
    landfall keeper --port $port >address 2>/dev/full &
  else
    landfall keeper --port $port > >(head -n 1 >address) 2>&1 &
  fi
  keeper=$!
  expect address $port
  sleep 20 | LANDFALL_RANK=0 ./talk >first.log 2>&1 &
  sleep 20 | LANDFALL_RANK=1 ./talk >second.log 2>&1 &
  expect first.log 'join 0 ok' && expect second.log 'join 0 ok'
  kill -KILL $!
  timeout 20 landfall abort --code 3 --cause "wrong input" >abort.log 2>&1 || broken "the abort failed"
  sleep 1
  LANDFALL_RANK=1 LANDFALL_RESTARTED=1 timeout 20 ./talk </dev/null >log 2>&1
  if gone $keeper; then
    wait $keeper
    ended+=" $output (status $?)"
  else
    has log 'has been aborted' || broken "the restarted rank did not hear of the abort"
    kill $keeper
  fi
done
[ -z "$ended" ] || bug "the keeper ended:$ended"
holds "the keeper outlived the abort"
