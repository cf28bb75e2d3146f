#!/usr/bin/env bash
# M13: a model-made test of a drain after a dropped Pending: a send to a rank that has left, and a
# receive that is too small. CONTROL=1: they are posted with no callback.
source "$(dirname "$0")/../harness/pairs.sh"
build dropped
job 60 2 ./dropped send
sends=$(value successes)
job 60 2 ./dropped receive
receives=$(value successes)
[ -n "$sends" ] && [ -n "$receives" ] || broken "rank 0 did not report"
((sends + receives == 0)) || bug "$sends of 200 drains succeeded after a failed send, and $receives after a failed receive"
holds "every drain failed"
