#!/usr/bin/env bash
# interface#transfers-without-a-callback: exit(0) "closes the node". F3: a receive from any rank outlasts
# a source that has closed. Rank 1 sends its result and calls exit(0). CONTROL=1: it calls close first.
source "$(dirname "$0")/../harness/processes.sh"
build exits
job 40 3 ./exits farewell
[ "$(value first)" = ok ] && [ -n "$(value second)" ] || broken "rank 0 did not get the first result"
[ "$(value second)" = ok ] || bug "after rank 1 exited with 0, the receive for rank 2's result ended: $(grep -o 'second=.*' log)"
holds "rank 0 got both results"
