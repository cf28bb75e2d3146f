#!/usr/bin/env bash
# A model-made test of a handler that takes an offer by reference, leaves it undecided, and makes a
# task that waits for the sender's next message. With CONTROL=1 it calls reject.
source "$(dirname "$0")/../adapters/lib.sh"
build team_cases -fopenmp
OMP_WAIT_POLICY=passive job 12 -n 2 -- ./team_cases offer
[ $? = 124 ] && has log started && bug "the offer was never rejected"
has log 'done$' || broken "no result"
holds "the team ended"
