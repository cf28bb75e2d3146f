#!/usr/bin/env bash
# A model-made test of "some ranks have exited, and the rest stay stopped". Rank 1's program, behind a wrapper, is stopped
# after it has closed its node. The launcher must end it. CONTROL: it is stopped before it closes.
source "$(dirname "$0")/../harness/hosts.sh"
build program
KIND=plain CLOSES=$((1 - CONTROL)) FAILS=1 DELAY_MS=500 SIGNAL=$(kill -l STOP) \
  start log -n 3 --stage solve -- sh -c './program parts && echo done'
within 20 have 2 'part.*' || broken "the others did not finish"
within 18 gone "$job" || bug "the launcher still waits 18 s after the others have exited"
holds "$(first log '^landfall')"
