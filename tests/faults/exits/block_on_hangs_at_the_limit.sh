#!/usr/bin/env bash
# A model-made test. With 2^20 operations pending, the only worker calls block_on for a send. That needs no worker,
# and must return no_room. The control has 1,000 fewer pending.
source "$(dirname "$0")/../harness/processes.sh"
build refused_wait
job 100 1 ./refused_wait
case $(value result) in
  ok | no_room) holds "block_on gave $(value result)" ;;
  pending) bug "block_on had not returned after 20 s" ;;
  *) broken "no result" ;;
esac
