#!/usr/bin/env bash
# M13: a model-made test of dropped Pendings with wrapped callbacks: a send that is cancelled along
# with an earlier one, and a receive that has failed. CONTROL=1 does not wrap them.
source "$(dirname "$0")/../harness/processes.sh"
build wrapped_work
job 30 2 ./wrapped_work
[ -n "$(value receive)" ] || broken "no result"
[[ $(value send) = ok || $(value receive) = ok ]] &&
  bug "the drains give $(value send) and $(value receive), and the status is $status"
holds "both failures were reported"
