#!/usr/bin/env bash
# T8, threading#slow-and-bad-buffers: a handler that is set after join "should first call the previous
# one". This one does, and then resolves a fault in a page of its own. CONTROL=1: it is set before join.
source "$(dirname "$0")/../harness/processes.sh"
build handlers
job 40 2 ./handlers chain
[ "$(value joined)" = 1 ] || broken "the job did not start"
[ "$(value own_fault)" = handled ] || bug "the program died of a fault that its handler had resolved (status $status)"
[ "$(value receive)" = invalid_argument ] || bug "a read-only buffer gave '$(value receive)' (status $status)"
holds "the program's own fault was resolved, and a read-only buffer gave invalid_argument"
