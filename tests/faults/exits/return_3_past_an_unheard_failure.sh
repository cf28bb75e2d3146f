#!/usr/bin/env bash
# M15: a model-made test of a return of 3 from main, past a node with an unheard failure. Both failures are real, and the node's
# destructor comes first, so the status is 79 and the cause is printed. CONTROL=1 calls exit(3), which keeps that status.
source "$(dirname "$0")/../harness/processes.sh"
build last_steps
job 30 1 ./last_steps own_status
[ "$(value receive)" = too_large ] || broken "the send did not fail"
if [ "${CONTROL:-0}" = 1 ]; then
  [ "$status" = 3 ] || bug "the program called exit(3), and the status is $status"
  holds "the status is 3"
fi
[ "$status" = 79 ] || bug "a send's failure was unheard, and the status is $status"
grep -q "never heard that 1 of its sends" log || bug "the status is 79, and nothing says why"
holds "the status is 79, with its cause"
