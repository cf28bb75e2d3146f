#!/usr/bin/env bash
# A model-made test of a detached task that a later callback fulfils, while every worker is in block_on.
# CONTROL=1 has two more workers.
# Known issue: the team hangs
source "$(dirname "$0")/../harness/runtimes.sh"
build ordered_tasks -fopenmp
OMP_WAIT_POLICY=passive job 10 -n 1 -- ./ordered_tasks detach
[ $? = 124 ] && bug "the team hangs"
has log run=ok || broken "no result"
holds "the later callback ran"
