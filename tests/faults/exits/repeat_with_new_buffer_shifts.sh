#!/usr/bin/env bash
# A model-made test of the manual's remedy for no_room: post again after some completions.
# CONTROL=1: the second receive has the buffer of the first.
source "$(dirname "$0")/../harness/pairs.sh"
build gaps
job 60 2 ./gaps fresh
[ "$(value refused)" = no_room ] && [ -n "$(value first)" ] || broken "no refusal, or no report"
! is_revoked_throughout || holds "the channel was revoked, and no receive succeeded"
[ "$(value first)" = A ] || bug "the repeated receive got $(value first), and the send of A got $(value sent)"
holds "the repeated receive got A"
