#!/usr/bin/env bash
# interface#refused-posts: a model-made test of a send_copy that follows a refusal whose callback
# has yet to start. CONTROL=1: it is a plain send.
source "$(dirname "$0")/../harness/pairs.sh"
build gaps
job 60 2 ./gaps copy
has log 'send A: no_room' && [ -n "$(value third)" ] || broken "no refusal, or no report"
! is_revoked_throughout || holds "the channel was revoked, and no receive succeeded"
[ "$(value first)" = A ] || bug "the receives got $(value first), $(value second) and $(value third)"
holds "the first receive got A"
