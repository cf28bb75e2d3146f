#!/usr/bin/env bash
# A model-made test of joining.md: with LANDFALL_SIZE=1, a program under `landfall run` "ignores the launch's rank, job folder,
# hosts and keeper". A script runs such a tool before its solver, in a launch of one rank. CONTROL: the launch has two.
source "$(dirname "$0")/../harness/hosts.sh"
build program
run log -n $((CONTROL == 0 ? 1 : 2)) ${RESTARTS:+--restart} --stage solve -- sh -c 'LANDFALL_SIZE=1 ./program hello && STEPS=3 ./program commits' ||
  bug "the job gave $?: $(first log program:)"
run log -n $((CONTROL == 0 ? 1 : 2)) --stage solve -- sh -c 'LANDFALL_SIZE=1 ./program hello & STEPS=3 ./program commits && wait $!' ||
  bug "with both at once, the job gave $?: $(first log program:)"
holds "the tool and the solver ran"
