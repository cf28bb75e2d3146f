#!/usr/bin/env bash
# A task that waits for a callback must get it while other threads are free, after `finish` too. CONTROL=1 calls `finish` last.
source "$(dirname "$0")/../harness/runtimes.sh"
build openmp_wait -fopenmp
OMP_WAIT_POLICY=passive job 60 -n 2 -- ./openmp_wait "$CONTROL"
cat log
grep -q 'the answer has arrived' log || broken "rank 0 got no answer"
grep -q STUCK log && bug "the send has arrived, but block_on and run have not returned after 15 s"
grep -q 'run has returned success' log && holds "run has returned"
broken "no result"
