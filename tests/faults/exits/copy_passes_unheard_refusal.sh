#!/usr/bin/env bash
# interface#refused-posts: a model-made test of a send_copy that follows a refusal whose callback
# has yet to start. CONTROL=1: it is a plain send.
# Known issue: the receives got no_room, B and A
source "$(dirname "$0")/lib.sh"
build gaps
job 60 2 ./gaps copy
has log 'send A: no_room' && [ -n "$(value third)" ] || broken "no refusal, or no report"
[ "$(value first)" = A ] || bug "the receives got $(value first), $(value second) and $(value third)"
holds "the first receive got A"
