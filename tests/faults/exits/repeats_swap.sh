#!/usr/bin/env bash
# B2: a model-made test of two refused sends, each repeated from its callback by the only worker.
# Room comes between the two repeats. CONTROL=1: it comes before both.
source "$(dirname "$0")/../harness/pairs.sh"
build gaps
job 60 2 ./gaps repeat
has log 'send B: no_room' && [ -n "$(value second)" ] || broken "no refusal, or no report"
! is_revoked_throughout || holds "the channel was revoked, and no receive succeeded"
[ "$(value first)$(value second)" = AB ] || bug "the receives got $(value first) and $(value second), with status $status"
holds "the receives got A and B"
