#!/usr/bin/env bash
# M7: a model-made test of a cancel that wins ahead of a refused send. A and B are sent later.
# CONTROL=1: the second send is accepted, and so is cancelled too.
source "$(dirname "$0")/../harness/pairs.sh"
build gaps
job 60 2 ./gaps cancel
[ -n "$(value second)" ] || broken "rank 1 did not report"
[ "$(value first)$(value second)" = AB ] || bug "the receives got $(value first) and $(value second)"
holds "the receives got A and B"
