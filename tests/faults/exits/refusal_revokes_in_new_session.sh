#!/usr/bin/env bash
# F6: a model-made test of a refused receive whose source is then replaced and readmitted.
# CONTROL=1: that receive is not posted.
source "$(dirname "$0")/../harness/pairs.sh"
build gaps
run log -n 2 --restart -- ./gaps restart
[ -n "$(value first)" ] || broken "rank 0 did not report"
[ "$(value first)" = A ] || bug "the new session's first receive got $(value first)"
holds "the new session's first receive got A"
