#!/usr/bin/env bash
# A model-made test. The whole network is out for 6 s, and the two hosts that have both copies of some parts get it back 8 s after
# the rest. They must stay members, whoever is the supervisor by then. CONTROL=1: all get it back together.
source "$(dirname "$0")/../harness/saving_agents.sh"
export LANDFALL_PEER_TIMEOUT=3
start_saving 6 --min-ranks 2
cut_off {1..6}
sleep 6
heal 1 3 4 6
control || sleep 8
heal 2 5
expect_step_2 20
! has_said 'goes on with' || bug "$(said 'goes on with' | head -n 1)"
holds "all six restored step 2"
