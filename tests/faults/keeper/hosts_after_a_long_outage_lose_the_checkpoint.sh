#!/usr/bin/env bash
# A model-made test. The whole network is out for 26 s, and the two hosts that have both copies of some parts get it back 12 s after
# the rest. That is longer than an agent and its supervisor wait for each other. CONTROL=1: all get it back together.
# Heavy: it must outlast that wait of 34 s
source "$(dirname "$0")/../harness/saving_agents.sh"
start_saving 6 --restart
cut_off {1..6}
sleep 26
heal 1 3 4 6
control || sleep 12
heal 2 5
expect_step_2 20
holds "step 2 was restored"
