#!/usr/bin/env bash
# A model-made test of a capture's destructor under an OrderedQueue, when its callback leaves a task
# and came while the team computed for 2 s. CONTROL=1 has an idle team.
source "$(dirname "$0")/../harness/runtimes.sh"
build clang_shared_captures/team_cases -fopenmp
OMP_WAIT_POLICY=passive job 20 -n 1 -- ./team_cases lease
has log 'leases=[02]' && bug "a capture was destroyed beside the next ordered callback, and an update was lost"
has log leases=1 || broken "no result"
holds "nothing ran beside an ordered callback"
